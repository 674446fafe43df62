# The whiteboard page lost or doubled text

**Found by.** An independent tester, a model, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| Undo and redo doubled text, restored nothing after a remote edit, emptied the chat box, or moved the focus there, so that a note's text was sent as a message. | All inputs shared the browser's history, whose offsets became invalid whenever the page assigned a value. | The browser's history never runs. Each input has its own (`history.js`), which refers to characters by ID. |
| After a reconnect, text that another user had deleted returned. | Without its acknowledgment, the page could not tell an insertion that was refused from one that was saved and then deleted. | Each edit stores the range of IDs that its page has saved, in the entry's `savedIdRanges`. |
| A new entry that another user had deleted returned in the same way. | The same, but a deleted entry can hold no record. | The page keeps the entry as unsaved, says why, and sends it again only on Retry or on a further edit. |
| A double click on a checklist item's delete button deleted two items. | The next item moved under the pointer. | Only the first click of a series counts. |
| A note was cut off after five lines, without a sign. | Its height was fixed. | A box grows to 20 lines, and the end of a longer text fades out. |
| On a silently stalled connection, the page gave no warning for 30 s. | Only a closed socket counted as a reason. | It warns once changes have had no answer for 3 s. |
| A message of spaces was sent, and a long checklist item was one cut line. | Only an empty input was refused, and an item was an `input`. | Blank text is dropped, and an item is a `textarea` that grows to 10 lines. |
| A word that two pages had deleted concurrently returned twice if both undid that. | Each restored it with new IDs, and only its own history knew which characters those replaced. | The entry's `restoredIds` stores that, and a merge keeps one character per original ID. |
| Adjacent words that two pages deleted and restored in turn changed order. | Both had the same predecessors, and the later restoration went first. | Ordering by original ID was right only if one page had typed the text in sequence. The entry now stores `tombstones` (`sequence.js`), and a restored character takes its own. |
| After a page of 0.5.0 had typed before a deletion, its undo gave `Oh, heworldllo`. | That page left the tombstones' indexes as they were. | `tombstoneChecksum` identifies the IDs to which they refer, and a page ignores stale ones. |

Telling a page that its deletion had no effect was rejected: the user who deleted second could then not undo at all.

A restored character gets a new ID. With its old one, a committed text that preceded its deletion would have confirmed the restoration.
`savedIdRanges` is part of `expected`, because an insertion and its deletion leave `text` and `textIds` as they were.

**Cost.** An entry has about 36 more bytes for each of the last 64 pages that edited its text. If 64 others edit it during an outage, the page
saves its unconfirmed insertion again. The browser's Redo menu item stays disabled, since its own stack is empty; the shortcuts work.
Tombstones add up to 256 runs, about 10 KB, to an entry and to each of its edits. An undo of an older deletion falls back to the order of the original IDs.
Deleting several items without moving the pointer needs a pause between the clicks.

**Test.** `examples/whiteboard/editing.test.js`. In `history.test.js`, three pages edit at random, and none may show two characters in both orders; without tombstones, seed 2 failed.
