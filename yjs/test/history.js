import * as prng from "lib0/prng";
import * as Y from "yjs";

const MIN_MARKER_LENGTH = 2 ** 30;
const STRINGS = ["a", "bc", "é", "漢字", "😀", "x😀😀y", "\ufeff"];
const VALUES = [null, true, -7, 2 ** 31 - 1, 0.5, 0.1, 2 ** 53, "text", { a: [1, { b: undefined }], c: 5n }, Uint8Array.of(1, 2)];

function editText(random, text) {
  const index = random.next() < 0.5 ? text.length : prng.int32(random, 0, text.length);
  const length = Math.min(prng.int32(random, 1, 5), text.length - index);
  prng.oneOf(random, [
    () => text.insert(index, prng.oneOf(random, STRINGS)),
    () => text.insert(index, prng.oneOf(random, STRINGS).repeat(random.next() < 0.02 ? 9000 : 2)),
    () => text.insertEmbed(index, { image: "url" }),
    () => text.insert(index, "bold", { bold: true }),
    // Yjs replicas diverge if a format that changes nothing starts or ends within a surrogate pair.
    () => text.format(0, text.length, { bold: prng.oneOf(random, [true, null]) }),
    () => text.delete(index, length),
  ])();
}

function createValue(random) {
  if (random.next() < 0.7) return prng.oneOf(random, VALUES);
  return prng.oneOf(random, [new Y.Map(), new Y.Array(), new Y.Text("nested"), new Y.Doc({ guid: prng.word(random, 8, 8) })]);
}

function editType(random, type) {
  if (type instanceof Y.Text) return editText(random, type);
  const key = type instanceof Y.Map ? prng.oneOf(random, ["a", "b", "ü"]) : prng.int32(random, 0, type.length);
  const child = type.get(key);
  if (child instanceof Y.AbstractType && random.next() < 0.7) return editType(random, child);
  if (child !== undefined && random.next() < 0.3) return type.delete(key);
  if (type instanceof Y.Map) return type.set(key, createValue(random));
  if (type instanceof Y.Array) return type.insert(key, [createValue(random), createValue(random)]);
  if (type instanceof Y.XmlElement) type.setAttribute("level", key);
  return type.insert(key, [prng.oneOf(random, [new Y.XmlElement("p"), new Y.XmlText("xml"), new Y.XmlHook("hook")])]);
}

const listRoots = (doc) => [doc.getText("text"), doc.getArray("array"), doc.getMap("map"), doc.getXmlFragment("xml")];

/** Returns the updates of concurrent clients, which include overlapping diffs, and the clients' documents. */
export function generateHistory(seed, editCount) {
  const random = prng.create(seed);
  const updates = [];
  const docs = Array.from({ length: 3 }, () => {
    const doc = new Y.Doc({ gc: prng.bool(random) });
    doc.clientID = prng.uint32(random, 0, 2 ** 32 - 1);
    listRoots(doc);
    doc.on("update", (update) => updates.push(update));
    return doc;
  });
  while (updates.length < editCount) {
    const doc = prng.oneOf(random, docs);
    const root = prng.oneOf(random, listRoots(doc));
    for (let count = prng.int32(random, 1, 4); count > 0; count--) editType(random, root);
    if (random.next() < 0.3) Y.applyUpdate(doc, Y.encodeStateAsUpdate(prng.oneOf(random, docs), Y.encodeStateVector(doc)));
  }
  const shuffled = updates.map((update) => [random.next(), update]).sort(([a], [b]) => a - b);
  return { docs, updates, shuffledUpdates: shuffled.map(([, update]) => update) };
}

/** Applies updates to a new document, and returns everything that an application can read from it. */
export function describeUpdates(...updates) {
  const doc = new Y.Doc();
  // In a remote transaction, Yjs would delete redundant formats, depending on how items are split.
  doc.transact((transaction) => {
    for (const update of updates) Y.applyUpdate(doc, update);
    transaction.local = true;
  });
  const clocks = [...Y.decodeStateVector(Y.encodeStateVector(doc))].filter(([, clock]) => clock < MIN_MARKER_LENGTH);
  return { roots: listRoots(doc).map(describeValue), stateVector: new Map(clocks) };
}

function describeValue(value) {
  if (value instanceof Y.Doc) return value.guid;
  if (value instanceof Y.Text) return value.toDelta();
  if (value instanceof Y.Map) return new Map([...value].map(([key, child]) => [key, describeValue(child)]));
  if (value instanceof Y.AbstractType) return [value.nodeName, value.getAttributes?.(), value.toArray().map(describeValue)];
  return value;
}
