// Concurrent editing of an entry's `text`. Each code point has an ID, which the entry's `textIds` lists as
// [firstId, count] runs. A page merges its own insertions and deletions into the latest committed text by ID, and
// the room stores the result only if that text is still the latest. A character is `{ id, codePoint }`.
//
// The text alone does not show whether an insertion was never saved, or was saved and then deleted by another page.
// Each edit therefore also stores its page's [FIRST_ID, nextId] in the entry's `savedIdRanges`.

/** Each edit carries the text twice. At this length, in UTF-16 units, it fits the gateway's default frame size. */
const MAX_TEXT_LENGTH = 50_000;

/** The length of `savedIdRanges`. A page whose range was dropped from it saves its unconfirmed insertions again. */
const MAX_SAVED_RANGE_COUNT = 64;

/** IDs are consecutive from a random start, so that typing extends a run and two pages do not collide. */
const FIRST_ID = Math.floor(Math.random() * 2 ** 52);
let nextId = FIRST_ID;

/** Returns why `text` cannot be saved, or "". */
export function checkTextLength({ length }) {
  if (length <= MAX_TEXT_LENGTH) return "";
  return `The text has ${length.toLocaleString("en")} characters; the maximum is ${MAX_TEXT_LENGTH.toLocaleString("en")}.`;
}

export const joinCharacters = (characters) => characters.map(({ codePoint }) => codePoint).join("");

function areValidRuns(runs, characterCount) {
  const isRun = (run) => Array.isArray(run) && run.length === 2 && run.every(Number.isSafeInteger) && run[1] > 0;
  return Array.isArray(runs) && runs.every(isRun) && runs.reduce((sum, [, count]) => sum + count, 0) === characterCount;
}

/** Without valid `textIds`, as in an entry that was never edited, the IDs are the indexes. */
export function decodeCharacters({ text, textIds }) {
  const codePoints = [...text];
  const characters = [];
  for (const [firstId, count] of areValidRuns(textIds, codePoints.length) ? textIds : [[0, codePoints.length]]) {
    for (let offset = 0; offset < count; offset++) {
      characters.push({ id: firstId + offset, codePoint: codePoints[characters.length] });
    }
  }
  return characters;
}

/** Returns the IDs of `characters` as [firstId, count] runs. */
export function encodeIds(characters) {
  const textIds = [];
  for (const { id } of characters) {
    const run = textIds.at(-1);
    if (run && id === run[0] + run[1]) run[1]++;
    else textIds.push([id, 1]);
  }
  return textIds;
}

const listSavedIdRanges = ({ savedIdRanges }) => (Array.isArray(savedIdRanges) ? savedIdRanges : []);
const isOwnRange = (range) => range?.[0] === FIRST_ID;

/** Returns the `savedIdRanges` for an edit of `entry` that contains all of this page's insertions so far. */
export function buildSavedIdRanges(entry) {
  const otherRanges = listSavedIdRanges(entry).filter((range) => !isOwnRange(range));
  return [...otherRanges, [FIRST_ID, nextId]].slice(-MAX_SAVED_RANGE_COUNT);
}

/** This page's uncommitted insertions and deletions in one text. */
export class TextDraft {
  /** The text as of the latest local edit, which determines the positions of the insertions. */
  #characters = [];
  #insertedIds = new Set();
  #deletedIds = new Set();

  /** Records that `codePoints` replace `characters` from index `start` to `end`, and returns the result. */
  replaceRange(characters, start, end, codePoints) {
    const inserted = codePoints.map((codePoint) => ({ id: nextId++, codePoint }));
    for (const { id } of inserted) this.#insertedIds.add(id);
    for (const { id } of characters.slice(start, end)) {
      this.#insertedIds.delete(id);
      this.#deletedIds.add(id);
    }
    this.#characters = characters.slice(0, start).concat(inserted, characters.slice(end));
    return this.#characters;
  }

  /** Returns the local text if it has uncommitted insertions. */
  getUnsavedText() {
    return this.#insertedIds.size > 0 ? joinCharacters(this.#characters) : undefined;
  }

  /** Ends the insertions that the committed `entry` contains or once contained, so that another page can delete them. */
  confirmInsertions(entry) {
    for (const { id } of decodeCharacters(entry)) this.#insertedIds.delete(id);
    const savedEndId = listSavedIdRanges(entry).find(isOwnRange)?.[1];
    for (const id of this.#insertedIds) {
      if (id < savedEndId) this.#insertedIds.delete(id);
    }
  }

  hasChanges(entry) {
    return this.#insertedIds.size > 0 || decodeCharacters(entry).some(({ id }) => this.#deletedIds.has(id));
  }

  /** Returns the text fields of `entry` with the draft applied. An insertion follows its nearest remaining predecessor. */
  mergeText(entry) {
    const committed = decodeCharacters(entry);
    const committedIds = new Set(committed.map(({ id }) => id));
    const merged = [];
    const insertionsByPredecessor = new Map([[undefined, merged]]);
    let predecessorId;
    for (const character of this.#characters) {
      if (committedIds.has(character.id)) {
        predecessorId = character.id;
      } else if (this.#insertedIds.has(character.id)) {
        if (!insertionsByPredecessor.has(predecessorId)) insertionsByPredecessor.set(predecessorId, []);
        insertionsByPredecessor.get(predecessorId).push(character);
      }
    }
    for (const character of committed) {
      if (!this.#deletedIds.has(character.id)) merged.push(character);
      insertionsByPredecessor.get(character.id)?.forEach((inserted) => merged.push(inserted));
    }
    return { text: joinCharacters(merged), textIds: encodeIds(merged) };
  }
}
