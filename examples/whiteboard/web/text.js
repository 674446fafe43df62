// Concurrent editing of an entry's `text`. Each code point has an ID, which the entry's `textIds` lists as
// [firstId, count] runs. A page merges its own insertions and deletions into the latest committed text by ID, and
// the room stores the result only if that text is still the latest. A character is `{ id, originalId, codePoint }`.
//
// A character that an undo restores gets a new ID, and keeps as `originalId` the one that it had when it was typed. The
// entry's `restoredIds` lists those as [firstId, count, firstOriginalId] runs. No two characters of a text have the same
// `originalId`, so if two pages delete one word and both undo, the restoration that commits first replaces the other.
//
// The text alone does not show whether an insertion was never saved, or was saved and then deleted by another page.
// Each edit therefore also stores its page's [FIRST_ID, nextId] in the entry's `savedIdRanges`.

import { CharacterSequence, MAX_TOMBSTONE_COUNT } from "./sequence.js";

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

/** Returns the number of IDs in `runs`, or NaN unless each run has `fieldCount` integers. */
function countIds(runs, fieldCount) {
  const isRun = (run) => Array.isArray(run) && run.length === fieldCount && run.every(Number.isSafeInteger) && run[1] > 0;
  return Array.isArray(runs) && runs.every(isRun) ? runs.reduce((sum, [, count]) => sum + count, 0) : NaN;
}

/** Returns a Map from ID to original ID. It is empty if `restoredIds` is invalid. */
function decodeRestoredIds(restoredIds, characterCount) {
  const originalIds = new Map();
  for (const [firstId, count, firstOriginalId] of countIds(restoredIds, 3) <= characterCount ? restoredIds : []) {
    for (let offset = 0; offset < count; offset++) originalIds.set(firstId + offset, firstOriginalId + offset);
  }
  return originalIds;
}

function encodeRestoredIds(characters) {
  const restoredIds = [];
  for (const { id, originalId } of characters) {
    const run = restoredIds.at(-1);
    if (run && id === run[0] + run[1] && originalId === run[2] + run[1]) run[1]++;
    else if (id !== originalId) restoredIds.push([id, 1, originalId]);
  }
  return restoredIds;
}

/** Without valid `textIds`, as in an entry that was never edited, the IDs are the indexes. */
export function decodeCharacters({ text, textIds, restoredIds }) {
  const codePoints = [...text];
  const originalIds = decodeRestoredIds(restoredIds, codePoints.length);
  const characters = [];
  for (const [firstId, count] of countIds(textIds, 2) === codePoints.length ? textIds : [[0, codePoints.length]]) {
    for (let offset = 0; offset < count; offset++) {
      const id = firstId + offset;
      characters.push({ id, originalId: originalIds.get(id) ?? id, codePoint: codePoints[characters.length] });
    }
  }
  return characters;
}

/** Returns `ids` as [firstId, count] runs. */
export function encodeIds(ids) {
  const textIds = [];
  for (const id of ids) {
    const run = textIds.at(-1);
    if (run && id === run[0] + run[1]) run[1]++;
    else textIds.push([id, 1]);
  }
  return textIds;
}

const CHECKSUM_MODULUS = 2 ** 31 - 1;

const computeIdChecksum = (characters) =>
  characters.reduce((checksum, { id }) => (checksum * 48_271 + (id % CHECKSUM_MODULUS) + 1) % CHECKSUM_MODULUS, 0);

/**
 * Returns the `tombstones` of an entry whose text has `characters`, or none if they are invalid or stale. Their indexes
 * refer to the IDs with `tombstoneChecksum`, and a client that knows neither field changes the text without them.
 */
function listTombstones({ tombstones, tombstoneChecksum }, characters) {
  const isValid = countIds(tombstones, 4) <= MAX_TOMBSTONE_COUNT && tombstoneChecksum === computeIdChecksum(characters);
  return isValid ? tombstones : [];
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
  /** The text as of the latest local edit. */
  #characters = [];
  /** Each unsaved insertion's `predecessorRuns` and `inserted` characters, in order, even if they were deleted again. */
  #insertions = [];
  #insertedIds = new Set();
  #deletedIds = new Set();

  /**
   * Records that `codePoints` replace `characters` from index `start` to `end`, and returns the result.
   * An undo or a redo passes the `originalIds` of `codePoints`.
   */
  replaceRange(characters, start, end, codePoints, originalIds = []) {
    const inserted = codePoints.map((codePoint, offset) => {
      const id = nextId++;
      return { id, originalId: originalIds[offset] ?? id, codePoint };
    });
    if (inserted.length > 0) {
      // The insertion follows the range that it replaces, so text that is appended to it follows that range after an undo.
      const predecessorRuns = encodeIds(characters.slice(0, end).map(({ originalId }) => originalId));
      this.#insertions.push({ predecessorRuns, inserted });
    }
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
    const remaining = decodeCharacters(entry).filter(({ id }) => !this.#deletedIds.has(id));
    const originalIds = new Set(remaining.map(({ originalId }) => originalId));
    for (const { id, originalId } of this.#characters) {
      if (originalIds.has(originalId)) this.#insertedIds.delete(id);
    }
    const savedEndId = listSavedIdRanges(entry).find(isOwnRange)?.[1];
    for (const id of this.#insertedIds) {
      if (id < savedEndId) this.#insertedIds.delete(id);
    }
    this.#insertions = this.#insertions.filter(({ inserted }) => !(inserted[0].id < savedEndId));
  }

  hasChanges(entry) {
    return this.#insertions.length > 0 || decodeCharacters(entry).some(({ id }) => this.#deletedIds.has(id));
  }

  /** Returns the text fields of `entry` with the draft applied. */
  mergeText(entry) {
    const committed = decodeCharacters(entry);
    const sequence = new CharacterSequence(committed, listTombstones(entry, committed), this.#deletedIds);
    for (const { predecessorRuns, inserted } of this.#insertions) {
      sequence.insertCharacters(predecessorRuns, inserted, this.#insertedIds);
    }
    const { characters, tombstones } = sequence.splitNodes();
    return {
      text: joinCharacters(characters),
      textIds: encodeIds(characters.map(({ id }) => id)),
      restoredIds: encodeRestoredIds(characters),
      tombstones,
      tombstoneChecksum: computeIdChecksum(characters),
    };
  }
}
