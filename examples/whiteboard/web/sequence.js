// The order of a text's characters, including deleted ones, whose positions the entry's `tombstones` lists as
// [firstOriginalId, count, index, deletionNumber] runs. `index` counts the characters that precede the run.
//
// The invariant is that two original IDs never change order while the sequence has both. Suppose that two pages delete
// "one " and "two" in turn. Neither history knows the order of both words, but each undo refills its own tombstones.

/** Beyond these limits, the runs with the lowest `deletionNumber` are dropped. */
const MAX_TOMBSTONE_RUN_COUNT = 256;
export const MAX_TOMBSTONE_COUNT = 100_000;

/** A linked list of `{ originalId, character, deletionNumber, next }`. A node without `character` is a tombstone. */
export class CharacterSequence {
  #head = {};
  #nodesByOriginalId = new Map();
  #deletionNumber;

  /** Begins with `characters` and the runs of `tombstones`. The characters in `deletedIds` become tombstones. */
  constructor(characters, tombstones, deletedIds) {
    this.#deletionNumber = tombstones.reduce((highest, run) => Math.max(highest, run[3]), 0) + 1;
    const originalIds = new Set(characters.map(({ originalId }) => originalId));
    let last = this.#head;
    let runIndex = 0;
    for (let index = 0; index <= characters.length; index++) {
      while (tombstones[runIndex]?.[2] <= index) {
        const [firstId, count, , deletionNumber] = tombstones[runIndex++];
        for (let offset = 0; offset < count; offset++) {
          if (!originalIds.has(firstId + offset)) last = this.#insertNode(last, firstId + offset, deletionNumber);
        }
      }
      const character = characters[index];
      if (!character) break;
      last = this.#insertNode(last, character.originalId);
      if (!deletedIds.has(character.id)) last.character = character;
    }
  }

  /**
   * Inserts `characters` after the last of the original IDs in `predecessorRuns` that the sequence has. A character
   * whose original ID it has takes that position instead. Those that are not in `visibleIds` become tombstones.
   */
  insertCharacters(predecessorRuns, characters, visibleIds) {
    let last = this.#findLastNode(predecessorRuns);
    for (const character of characters) {
      last = this.#nodesByOriginalId.get(character.originalId) ?? this.#insertNode(last, character.originalId);
      if (visibleIds.has(character.id)) last.character ??= character;
    }
  }

  /** Returns the visible `characters`, and the runs of `tombstones` within their limits. */
  splitNodes() {
    const characters = [];
    const runs = [];
    for (let node = this.#head.next; node; node = node.next) {
      const run = runs.at(-1);
      if (node.character) {
        characters.push(node.character);
      } else if (run?.[2] === characters.length && node.originalId === run[0] + run[1]) {
        run[1]++;
        run[3] = Math.max(run[3], node.deletionNumber);
      } else {
        runs.push([node.originalId, 1, characters.length, node.deletionNumber]);
      }
    }
    let tombstoneCount = 0;
    const latestRuns = runs.toSorted((a, b) => b[3] - a[3]).slice(0, MAX_TOMBSTONE_RUN_COUNT);
    const keptRuns = new Set(latestRuns.filter(([, count]) => (tombstoneCount += count) <= MAX_TOMBSTONE_COUNT));
    return { characters, tombstones: runs.filter((run) => keptRuns.has(run)) };
  }

  #insertNode(previous, originalId, deletionNumber = this.#deletionNumber) {
    previous.next = { originalId, character: undefined, deletionNumber, next: previous.next };
    this.#nodesByOriginalId.set(originalId, previous.next);
    return previous.next;
  }

  #findLastNode(runs) {
    for (const [firstId, count] of runs.toReversed()) {
      for (let offset = count - 1; offset >= 0; offset--) {
        const node = this.#nodesByOriginalId.get(firstId + offset);
        if (node) return node;
      }
    }
    return this.#head;
  }
}
