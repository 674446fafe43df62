import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { fromBase64, toBase64 } from "lib0/buffer";
import * as Y from "yjs";
import { generateConflicts } from "./conflicts.js";
import { describeUpdates, generateHistory } from "./history.js";

const SEED_COUNT = Number(process.env.YJS_SEED_COUNT ?? 100);
const BATCH_SIZE = 100;

function callCodec(requests, ...flags) {
  const options = { cwd: import.meta.dirname, input: JSON.stringify(requests), maxBuffer: 2 ** 29 };
  const output = execFileSync("go", ["run", "./codec", ...flags], options);
  return JSON.parse(output, (_, value) => (typeof value === "string" ? fromBase64(value) : value));
}

/** Returns the IDs of the items that have deleted content, or whose parent, as Yjs resolves it, is in the update's delete set. */
function listGarbage(update) {
  const doc = new Y.Doc({ gc: false });
  Y.applyUpdate(doc, update);
  const { structs, ds } = Y.decodeUpdate(update);
  const isGarbage = ({ id, content }) => {
    const item = id.clock < Y.getState(doc.store, id.client) && Y.getItem(doc.store, id);
    const isOrphan = item && (!item.parent || (item.parent._item && Y.isDeleted(ds, item.parent._item.id)));
    return isOrphan || (Y.isDeleted(ds, id) && !(content instanceof Y.ContentDeleted));
  };
  return structs.filter((struct) => struct instanceof Y.Item && isGarbage(struct)).map(({ id }) => id);
}

/** Returns the IDs of the operations that have content in stored, although a reader of updates has deleted them. */
function listDeletedContent(stored, updates) {
  const doc = new Y.Doc({ gc: false });
  for (const update of updates) Y.applyUpdate(doc, update);
  const items = stored.flatMap((record) => Y.decodeUpdate(record).structs);
  return items.filter((item) => item instanceof Y.Item).flatMap(({ id, length, content }) => {
    const isDeleted = ({ deleted, parent }) => !parent || parent._item?.deleted || (deleted && !(content instanceof Y.ContentDeleted));
    const ids = Array.from({ length }, (_, offset) => Y.createID(id.client, id.clock + offset));
    return ids.filter((id) => id.clock < Y.getState(doc.store, id.client) && isDeleted(Y.getItem(doc.store, id)));
  });
}

function hasPendingOperations(updates) {
  const doc = new Y.Doc();
  for (const update of updates) Y.applyUpdate(doc, update);
  return doc.store.pendingStructs !== null;
}

/** Returns the values of all map entries, deleted or not. */
function listLabels(...updates) {
  const contents = updates.flatMap((update) => Y.decodeUpdate(update).structs.map(({ content }) => content));
  return new Set(contents.flatMap((content) => (content instanceof Y.ContentAny ? content.getContent() : [])));
}

/** Returns the IDs of the map entries that have content in the update, although Yjs deletes them. */
function listOverwrittenEntries(update) {
  const doc = new Y.Doc({ gc: false });
  Y.applyUpdate(doc, update);
  const items = Y.decodeUpdate(update).structs.filter((struct) => struct instanceof Y.Item && !(struct.content instanceof Y.ContentDeleted));
  return items.map(({ id }) => Y.getItem(doc.store, id)).filter((item) => item.parentSub && item.deleted).map(({ id }) => id);
}

test("Yjs reads the same values from their stored encodings", () => {
  let deep = [null, true, -7, 0.5, 0.1, 1e300, "é\"<\n", {}];
  for (let depth = 2; depth < 1000; depth += 2) deep = { key: [deep], depth };
  const doc = new Y.Doc();
  doc.getArray("array").push([{ before: 1n }, deep, { after: undefined }]);
  doc.getMap("map").set("deep", deep);
  doc.getText("text").insertEmbed(0, deep);
  // Yrs writes integers of up to 53 bits with a variable length. Yjs writes them as floats.
  const longInteger = Buffer.from("\x01\x01\x05\x00\x08\x01\x05array\x01\x7d\xff\xff\xff\xff\xff\xff\xff\x1f\x00", "latin1");
  const updates = [Y.encodeStateAsUpdate(doc), longInteger];
  const [{ stored }] = callCodec([{ updates: updates.map(toBase64), stateVector: toBase64(Uint8Array.of(0)) }]);
  const [actual, expected] = [[stored], updates].map((list) => describeUpdates(...list));
  assert.ok(expected.roots[1][2].includes(Number.MIN_SAFE_INTEGER));
  assert.deepEqual(actual, expected);
});

for (const order of ["updates", "shuffledUpdates"]) {
  test(`the codec agrees with Yjs on random ${order}`, () => {
    for (let firstSeed = 1; firstSeed <= SEED_COUNT; firstSeed += BATCH_SIZE) {
      const histories = Array.from({ length: BATCH_SIZE }, (_, index) => generateHistory(firstSeed + index, 200));
      const requests = histories.map((history) => ({
        updates: history[order].map(toBase64),
        stateVector: toBase64(Y.encodeStateVector(history.docs[0])),
      }));
      for (const [index, response] of callCodec(requests).entries()) {
        const { updates, docs } = histories[index];
        const seed = firstSeed + index;
        const expected = describeUpdates(...updates);
        const { stateVector, ...results } = response;
        assert.deepEqual(Y.decodeStateVector(stateVector), expected.stateVector, `state vector of seed ${seed}`);
        for (const [name, result] of Object.entries(results)) {
          const known = name === "diff" ? [Y.encodeStateAsUpdate(docs[0])] : [];
          assert.deepEqual(describeUpdates(...known, result), expected, `${name} of seed ${seed}`);
        }
        for (const name of ["collected", "stored"]) assert.deepEqual(listGarbage(results[name]), [], `garbage in ${name} of seed ${seed}`);
        assert.deepEqual(listOverwrittenEntries(results.stored), [], `overwritten entries of seed ${seed}`);
      }
    }
  });
}

test("a room retains what Yjs reads after conflicts, and stores nothing deleted once it has no alarm", () => {
  for (let firstSeed = 1; firstSeed <= SEED_COUNT; firstSeed += BATCH_SIZE) {
    const histories = Array.from({ length: BATCH_SIZE }, (_, index) => generateConflicts(firstSeed + index, 60));
    const requests = histories.map(({ updates }, index) => ({ updates: updates.map(toBase64), seed: firstSeed + index }));
    for (const [index, { states, history }] of callCodec(requests, "-observe").entries()) {
      const { allUpdates } = histories[index];
      const finalContent = describeUpdates(...allUpdates);
      for (const { updateCount, records, copy } of states) {
        const updates = histories[index].updates.slice(0, updateCount);
        const location = `seed ${firstSeed + index} after ${updateCount} updates`;
        // An orphan loses its references, so a copy can integrate operations that otherwise wait for a missing one.
        const [actual, expected] = [describeUpdates(copy), describeUpdates(...updates)];
        if (!hasPendingOperations(updates) || isDeepStrictEqual(actual.stateVector, expected.stateVector)) {
          assert.deepEqual(actual, expected, `content of ${location}`);
        }
        assert.deepEqual(describeUpdates(copy, ...allUpdates), finalContent, `final content of ${location}`);
        assert.deepEqual(listDeletedContent(records ?? [], updates), [], `storage of ${location}`);
        if (records) assert.deepEqual(listDeletedContent([copy], updates), [], `copy of ${location}`);
        assert.deepEqual(listGarbage(copy), [], `garbage in copy of ${location}`);
      }
      assert.deepEqual(describeUpdates(history), describeUpdates(...histories[index].updates), `history of seed ${firstSeed + index}`);
      assert.deepEqual(listLabels(history), listLabels(...histories[index].updates), `labels with KeepDeleted of seed ${firstSeed + index}`);
    }
  }
});
