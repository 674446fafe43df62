import { encodeIds } from "./text.js";

const MAX_STEP_COUNT = 100;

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
  #originalIds = new Map();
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
   * Reverts the last undo step, or redo step if `isRedo`, that still affects `characters`, and records the changes in
   * the TextDraft `draft`. Returns the new `characters` and the `caretIndex`, or undefined if there is no such step.
   */
  revertStep(isRedo, characters, draft) {
    const [source, target] = isRedo ? [this.#redoSteps, this.#undoSteps] : [this.#undoSteps, this.#redoSteps];
    const inverseStep = [];
    let caretIndex;
    const replaceRange = (start, end, restored) => {
      const codePoints = restored.map(({ codePoint }) => codePoint);
      const result = draft.replaceRange(characters, start, end, codePoints);
      restored.forEach(({ id }, offset) => this.#originalIds.set(result[start + offset].id, id));
      inverseStep.push(this.#describeEdit({ characters, start, end, codePoints, result }));
      characters = result;
      caretIndex = start + restored.length;
    };
    while (inverseStep.length === 0 && source.length > 0) {
      for (const { insertedIds, deleted, predecessorRuns } of source.pop().reverse()) {
        for (const [start, end] of this.#findRanges(characters, insertedIds).reverse()) replaceRange(start, end, []);
        if (deleted.length === 0) continue;
        const index = this.#findLastInRuns(characters, predecessorRuns) + 1;
        replaceRange(index, index, deleted);
      }
    }
    this.#lastInput = undefined;
    if (inverseStep.length === 0) return undefined;
    target.push(inverseStep);
    return { characters, caretIndex };
  }

  #getOriginalId({ id }) {
    return this.#originalIds.get(id) ?? id;
  }

  #describeEdit({ characters, start, end, codePoints, result }) {
    const toOriginal = (character) => ({ ...character, id: this.#getOriginalId(character) });
    return {
      insertedIds: new Set(result.slice(start, start + codePoints.length).map((character) => this.#getOriginalId(character))),
      deleted: characters.slice(start, end).map(toOriginal),
      predecessorRuns: start < end ? encodeIds(characters.slice(0, start).map(toOriginal)) : [],
    };
  }

  /** Returns the [start, end] indexes of each range of `characters` whose original IDs are in `ids`. */
  #findRanges(characters, ids) {
    const ranges = [];
    characters.forEach((character, index) => {
      if (!ids.has(this.#getOriginalId(character))) return;
      if (ranges.at(-1)?.[1] === index) ranges.at(-1)[1]++;
      else ranges.push([index, index + 1]);
    });
    return ranges;
  }

  /** Returns the index of the last of `characters` whose original ID is in `runs`, or -1. */
  #findLastInRuns(characters, runs) {
    const ids = new Set(runs.flatMap(([firstId, count]) => Array.from({ length: count }, (_, offset) => firstId + offset)));
    return characters.findLastIndex((character) => ids.has(this.#getOriginalId(character)));
  }
}
