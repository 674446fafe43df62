import { encodeIds } from "./text.js";

const MAX_STEP_COUNT = 100;

const listOriginalIds = (characters) => characters.map(({ originalId }) => originalId);

const decodeIdSet = (runs) =>
  new Set(runs.flatMap(([firstId, count]) => Array.from({ length: count }, (_, offset) => firstId + offset)));

/** The input types whose consecutive events at one caret position are undone together. */
const COALESCED_INPUT_TYPES = ["insertText", "insertCompositionText", "deleteContentBackward", "deleteContentForward"];

/**
 * The undo and redo stacks of one text. The browser's history cannot serve: all inputs of a page share it, and it
 * records offsets, which a remote edit invalidates.
 *
 * A step is a list of edits, and an edit refers to characters by ID, so reverting it leaves other pages' edits in
 * place. A restored character needs a new ID, because its deletion may still be in flight. The history therefore
 * knows each character by its original ID, which is the one that it had when it was typed.
 */
export class TextHistory {
  #undoSteps = [];
  #redoSteps = [];
  /** The `inputType` of the last undo step and the ID before its caret, while that step can be extended. */
  #lastInput;

  /** Records the user's `edit`, which the arguments of `TextDraft.replaceRange` and its `result` describe. */
  recordInput(edit, inputType, replacesSelection) {
    const { characters, start, end, codePoints, result } = edit;
    if (start === end && codePoints.length === 0) return;
    const caretIndex = inputType === "deleteContentForward" ? start : end;
    const extendsStep =
      COALESCED_INPUT_TYPES.includes(inputType) &&
      !replacesSelection &&
      this.#lastInput?.inputType === inputType &&
      this.#lastInput.predecessorId === characters[caretIndex - 1]?.id;
    if (!extendsStep) this.#undoSteps.push([]);
    if (this.#undoSteps.length > MAX_STEP_COUNT) this.#undoSteps.shift();
    this.#undoSteps.at(-1).push(this.#describeEdit(edit));
    this.#redoSteps = [];
    this.#lastInput = { inputType, predecessorId: result[start + codePoints.length - 1]?.id };
  }

  /**
   * Reverts the last undo step, or redo step if `isRedo`, and records the changes in the TextDraft `draft`. Returns the
   * new `characters` and the `caretIndex`, or undefined if nothing changes. A step that another page has already reverted
   * still consumes the call, because the user did not ask to revert the step before it.
   */
  revertStep(isRedo, characters, draft) {
    const [source, target] = isRedo ? [this.#redoSteps, this.#undoSteps] : [this.#undoSteps, this.#redoSteps];
    const inverseStep = [];
    let caretIndex;
    const replaceRange = (start, end, restored) => {
      const codePoints = restored.map(({ codePoint }) => codePoint);
      const result = draft.replaceRange(characters, start, end, codePoints, listOriginalIds(restored));
      inverseStep.push(this.#describeEdit({ characters, start, end, codePoints, result }));
      characters = result;
      caretIndex = start + restored.length;
    };
    for (const edit of source.pop()?.reverse() ?? []) {
      const { insertedIds, deleted } = edit;
      for (const [start, end] of this.#findRanges(characters, insertedIds).reverse()) replaceRange(start, end, []);
      if (deleted.length === 0) continue;
      // Another page may have deleted and restored some of them too.
      const indexes = new Map(listOriginalIds(characters).map((id, index) => [id, index]));
      const insertions = new Map();
      let index = this.#findRestorationIndex(characters, edit);
      for (const character of deleted) {
        if (indexes.has(character.originalId)) index = indexes.get(character.originalId) + 1;
        else if (insertions.has(index)) insertions.get(index).push(character);
        else insertions.set(index, [character]);
      }
      for (const [start, restored] of [...insertions].sort(([a], [b]) => b - a)) replaceRange(start, start, restored);
    }
    this.#lastInput = undefined;
    if (inverseStep.length === 0) return undefined;
    target.push(inverseStep);
    return { characters, caretIndex };
  }

  #describeEdit({ characters, start, end, codePoints, result }) {
    return {
      insertedIds: new Set(listOriginalIds(result.slice(start, start + codePoints.length))),
      deleted: characters.slice(start, end),
      predecessorRuns: start < end ? encodeIds(listOriginalIds(characters.slice(0, start))) : [],
      successorRuns: start < end ? encodeIds(listOriginalIds(characters.slice(end))) : [],
    };
  }

  /** Returns the [start, end] indexes of each range of `characters` whose original IDs are in `ids`. */
  #findRanges(characters, ids) {
    const ranges = [];
    characters.forEach((character, index) => {
      if (!ids.has(character.originalId)) return;
      if (ranges.at(-1)?.[1] === index) ranges.at(-1)[1]++;
      else ranges.push([index, index + 1]);
    });
    return ranges;
  }

  /**
   * Returns the index in `characters` at which `deleted` returns: after its predecessors. Text that another page has
   * restored there has no known order with it, so the original IDs decide, which is right for text typed in sequence.
   * A merge overrides this index for each character that still has a tombstone.
   */
  #findRestorationIndex(characters, { deleted, predecessorRuns, successorRuns }) {
    const [predecessorIds, successorIds] = [decodeIdSet(predecessorRuns), decodeIdSet(successorRuns)];
    const isEarlier = ({ id, originalId }) =>
      id !== originalId && originalId < deleted[0].originalId && !successorIds.has(originalId);
    let index = characters.findLastIndex(({ originalId }) => predecessorIds.has(originalId)) + 1;
    while (index < characters.length && isEarlier(characters[index])) index++;
    return index;
  }
}
