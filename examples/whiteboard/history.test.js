// Undo across pages, without a browser or a room.
import assert from "node:assert/strict";
import { test } from "node:test";
import { TextHistory } from "./web/history.js";

let pageCount = 0;

/** A page that edits the `entry` of `room`. It has its own instance of text.js, and thus its own IDs. */
async function createPage(room) {
  const { TextDraft, buildSavedIdRanges, decodeCharacters } = await import(`./web/text.js?page=${pageCount++ % 3}`);
  const history = new TextHistory();
  let [committed, draft] = [room.entry, new TextDraft()];
  const getCharacters = () => decodeCharacters(draft.mergeText(committed));
  const page = {
    getText: () => draft.mergeText(committed).text,
    replaceRange(start, end, text = "") {
      const [characters, codePoints] = [getCharacters(), [...text]];
      const result = draft.replaceRange(characters, start, end, codePoints);
      history.recordInput({ characters, start, end, codePoints, result }, "insertFromPaste", true);
      return page;
    },
    revertStep(isRedo = false) {
      history.revertStep(isRedo, getCharacters(), draft);
      return page;
    },
    receiveEntry() {
      draft.confirmInsertions((committed = room.entry));
      return page;
    },
    saveDraft() {
      page.receiveEntry();
      if (draft.hasChanges(committed)) room.entry = { ...draft.mergeText(committed), savedIdRanges: buildSavedIdRanges(committed) };
      page.receiveEntry();
      assert.ok(!draft.hasChanges(committed));
      draft = new TextDraft();
    },
  };
  return page;
}

for (const [name, textIds] of [["in sequence", [[0, 7]]], ["in reverse order", [[3, 4], [0, 3]]]]) {
  test(`restored words that were typed ${name} keep their order`, async () => {
    const room = { entry: { text: "one two", textIds } };
    const pages = [await createPage(room), await createPage(room)];
    pages[0].replaceRange(0, 4).saveDraft();
    pages[1].receiveEntry().replaceRange(0, 3).saveDraft();
    assert.equal(room.entry.text, "");
    for (const page of pages) page.receiveEntry().revertStep().saveDraft();
    assert.equal(room.entry.text, "one two");
  });
}

test("an undo of an insertion that another page has deleted keeps the earlier insertion", async () => {
  const room = { entry: { text: "" } };
  const [first, second] = [await createPage(room), await createPage(room)];
  first.replaceRange(0, 0, "one").replaceRange(3, 3, " two").saveDraft();
  second.receiveEntry().replaceRange(3, 7).saveDraft();
  assert.equal(first.receiveEntry().revertStep().getText(), "one");
  assert.equal(first.revertStep().getText(), "");
  assert.equal(first.revertStep(true).getText(), "one");
});

test("no page ever shows two characters in both orders", async () => {
  for (let seed = 1; seed <= 200; seed++) {
    let state = seed * 7919;
    const drawInteger = (limit) => (state = (state * 48271) % 2147483647) % limit;
    const room = { entry: { text: "ABCDEFGH" } };
    const pages = [await createPage(room), await createPage(room), await createPage(room)];
    const orderedPairs = new Set();
    const checkOrder = (text) => {
      [...text].forEach((first, index) => {
        for (const second of text.slice(index + 1)) {
          orderedPairs.add(first + second);
          if (orderedPairs.has(second + first)) assert.fail(`seed ${seed}: "${text}" reorders or repeats ${first} and ${second}`);
        }
      });
    };
    checkOrder(room.entry.text);
    for (let step = 0; step < 60; step++) {
      const page = pages[drawInteger(pages.length)];
      const { length } = page.getText();
      const start = drawInteger(length + 1);
      const end = Math.min(length, start + drawInteger(4));
      const actions = [
        () => page.replaceRange(start, end, String.fromCodePoint(0x100 + 2 * step, 0x101 + 2 * step)),
        () => page.replaceRange(start, end),
        () => page.revertStep(),
        () => page.revertStep(drawInteger(2) === 0),
        page.receiveEntry,
        page.saveDraft,
      ];
      actions[drawInteger(actions.length)]();
      checkOrder(page.getText());
    }
  }
});

test("an entry keeps the latest 256 runs of tombstones, and older deletions can still be undone", async () => {
  const text = "ab".repeat(300);
  const room = { entry: { text } };
  const [first, second] = [await createPage(room), await createPage(room)];
  first.replaceRange(0, 1).saveDraft();
  for (let index = 1; index < 300; index++) second.receiveEntry().replaceRange(index, index + 1).saveDraft();
  assert.deepEqual([room.entry.tombstones.length, room.entry.tombstones[0][0]], [256, 2 * (300 - 256)]);
  first.receiveEntry().revertStep().saveDraft();
  assert.equal(room.entry.text, `a${"b".repeat(300)}`);
});

// A page of release 0.5.0 merges `text` and `textIds`, and leaves `tombstones` as they were.
for (const [text, textIds, expected] of [
  ["Oh, hello !", [[100, 4], [0, 6], [11, 1]], "Oh, hello world!"],
  ["lo !??", [[3, 3], [11, 1], [100, 2]], "lo world!??"],
  ["ello !?", [[1, 5], [11, 1], [100, 1]], "ello world!?"],
]) {
  test(`an undo ignores the tombstones after a client without them stores "${text}"`, async () => {
    const room = { entry: { text: "hello world!" } };
    const page = await createPage(room);
    page.replaceRange(6, 11).saveDraft();
    room.entry = { ...room.entry, text, textIds };
    page.receiveEntry().revertStep().saveDraft();
    assert.equal(room.entry.text, expected);
  });
}

test("invalid tombstones change no text", async () => {
  for (const tombstones of ["x", [null], [[9, 2 ** 40, 0, 1]], [[0, 2, 1, 1]], [[9, 1, -1, 1], [9, 1, 99, 1]]]) {
    const room = { entry: { text: "ac." } };
    (await createPage(room)).replaceRange(2, 3).saveDraft();
    room.entry = { ...room.entry, tombstones };
    (await createPage(room)).replaceRange(1, 1, "b").saveDraft();
    assert.equal(room.entry.text, "abc");
  }
});
