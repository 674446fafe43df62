// Undo across pages, without a browser or a room.
import assert from "node:assert/strict";
import { test } from "node:test";
import { expectFailure } from "../../sdk/js/test/known-issue.js";
import { TextHistory } from "./web/history.js";
import { TextDraft, decodeCharacters } from "./web/text.js";

/** Two pages delete "one " and "two" in turn, and undo in turn. Returns the resulting text. */
function deleteAndRestoreWords(textIds) {
  let entry = { text: "one two", textIds };
  const commitEdit = (edit) => {
    const draft = new TextDraft();
    edit(decodeCharacters(entry), draft);
    entry = draft.mergeText(entry);
  };
  const histories = [new TextHistory(), new TextHistory()];
  for (const [index, end] of [4, 3].entries()) {
    commitEdit((characters, draft) => {
      const result = draft.replaceRange(characters, 0, end, []);
      histories[index].recordInput({ characters, start: 0, end, codePoints: [], result }, "deleteContentBackward", true);
    });
  }
  assert.equal(entry.text, "");
  for (const history of histories) commitEdit((characters, draft) => history.revertStep(false, characters, draft));
  return entry.text;
}

test("restored words that were typed in sequence keep their order", () => {
  assert.equal(deleteAndRestoreWords([[0, 7]]), "one two");
});

// See journal/bugs/whiteboard-page-loses-or-doubles-text.md.
test("restored words keep their order if the second was typed first", expectFailure(/twoone/, () => {
  const text = deleteAndRestoreWords([[3, 4], [0, 3]]);
  assert.equal(text, "one two", `the text is "${text}"`);
}));
