import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fromBase64, toBase64 } from "lib0/buffer";
import * as Y from "yjs";
import { describeUpdates, generateHistory } from "./history.js";

const SEED_COUNT = Number(process.env.YJS_SEED_COUNT ?? 100);
const BATCH_SIZE = 100;

function callCodec(requests) {
  const options = { cwd: import.meta.dirname, input: JSON.stringify(requests), maxBuffer: 2 ** 29 };
  const output = execFileSync("go", ["run", "./codec"], options);
  return JSON.parse(output, (_, value) => (typeof value === "string" ? fromBase64(value) : value));
}

/** Returns the IDs of the items that have deleted content, or whose parent, as Yjs resolves it, is in the update's delete set. */
function listGarbage(update) {
  const doc = new Y.Doc({ gc: false });
  Y.applyUpdate(doc, update);
  const { structs, ds } = Y.decodeUpdate(update);
  const isGarbage = ({ id, content }) => {
    const { parent } = Y.getItem(doc.store, id);
    const isOrphan = !parent || (parent._item && Y.isDeleted(ds, parent._item.id));
    return isOrphan || (Y.isDeleted(ds, id) && !(content instanceof Y.ContentDeleted));
  };
  return structs.filter((struct) => struct instanceof Y.Item && isGarbage(struct)).map(({ id }) => id);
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
