import * as prng from "lib0/prng";
import * as Y from "yjs";

const KEYS = ["a", "b"];

function editMap(random, map, createLabel) {
  const key = prng.oneOf(random, KEYS);
  const child = map.get(key);
  if (child instanceof Y.Map && random.next() < 0.7) return editMap(random, child, createLabel);
  if (child instanceof Y.Text && random.next() < 0.7) return editText(random, child, createLabel);
  if (random.next() < 0.15) return map.delete(key);
  return map.set(key, prng.oneOf(random, [createLabel(), createLabel(), new Y.Map(), new Y.Text(createLabel())]));
}

function editText(random, text, createLabel) {
  const index = random.next() < 0.7 ? text.length : prng.int32(random, 0, text.length);
  if (index > 0 && random.next() < 0.4) return text.delete(index - 1, 1);
  return text.insert(index, createLabel());
}

/**
 * Returns what a server receives from clients that set the same keys, undo and work offline. Some merge their
 * updates into batches, and some updates are late, repeated or lost. The server never receives derived deletions.
 */
export function generateConflicts(seed, editCount) {
  const random = prng.create(seed);
  const [delayRate, lossRate] = [prng.oneOf(random, [0, 0.1]), prng.oneOf(random, [0, 0, 0.03])];
  const updates = [];
  const allUpdates = [];
  const delayedUpdates = [];
  let labelCount = 0;
  const createLabel = () => `<${labelCount++}>`;
  const clients = Array.from({ length: prng.int32(random, 2, 4) }, () => {
    const doc = new Y.Doc({ gc: prng.bool(random) });
    doc.clientID = prng.uint32(random, 0, 2 ** 32 - 1);
    const roots = [doc.getMap("map"), doc.getText("text")];
    const undoManager = prng.bool(random) ? new Y.UndoManager(roots, { captureTimeout: 0, ignoreRemoteMapChanges: prng.bool(random) }) : null;
    const client = { doc, roots, undoManager, batch: [], batchSize: prng.oneOf(random, [1, 1, 3, 20]), syncRate: prng.oneOf(random, [0.05, 0.5]) };
    doc.on("update", (update, origin) => origin === "remote" || client.batch.push(update));
    return client;
  });
  function sendBatch(client) {
    const update = Y.mergeUpdates(client.batch.splice(0));
    allUpdates.push(update);
    if (random.next() < lossRate) return;
    const isDelayed = random.next() < delayRate;
    if (isDelayed) delayedUpdates.push(update);
    if (!isDelayed || prng.bool(random)) updates.push(update);
  }
  for (let index = 0; index < editCount; index++) {
    const client = prng.oneOf(random, clients);
    const { doc, roots, undoManager, batch } = client;
    const choice = random.next();
    if (undoManager && choice < 0.2) undoManager[choice < 0.14 ? "undo" : "redo"]();
    else if (choice < 0.8) editMap(random, roots[0], createLabel);
    else editText(random, roots[1], createLabel);
    if (batch.length >= client.batchSize) sendBatch(client);
    if (random.next() < client.syncRate) Y.applyUpdate(doc, Y.encodeStateAsUpdate(prng.oneOf(random, clients).doc), "remote");
  }
  clients.forEach(sendBatch);
  return { updates: [...updates, ...delayedUpdates], allUpdates };
}
