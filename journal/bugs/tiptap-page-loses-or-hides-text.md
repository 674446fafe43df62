# The Tiptap page lost text or hid its state

**Found by.** An independent tester, a model, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| For 30 s after a silent loss of the network it said "Connected", and a reload discarded what was typed, without a prompt. | It inferred saving from `provider.synced` and `bufferedAmount`. y-websocket has no acknowledgments. | After an edit it sends a state vector, whose answer follows the commit of all earlier messages. A reload prompts until then, and the status reports a wait of 3 s. |
| Text typed offline disappeared if someone else joined its paragraph to another, or changed its type. | The binding: see below. | The page shows the paragraph with that text in a notice, to be copied. |
| After 4410, tabs kept the old text. | The page did not act on that code. | It opens a new `Y.Doc` and says so. If it had unsaved edits, it shows its old text. |
| After that, typing went nowhere. | The new editor had no focus. | It takes the focus if the old one had it. |
| Undoing a heading, list or quote deleted what another user had typed in it, without a notice. | The undo deleted the element with its children. The binding's filter keeps only paragraphs. | `undo-filter.ts` keeps every element that still has children, and the paragraph with which a list item must begin. The other user's text stays in a block of its own, above the restored paragraph. |
| Offline text in the last paragraph moved and was reordered if that became a heading. | StarterKit appended an empty paragraph, for which the binding reused the original element. | `trailingNode` is off, so the element is replaced like any other, and the notice appears. |
| A reload discarded offline edits. | They were only in memory. | A copy in IndexedDB: see below. |
| Two users who began on one empty line mixed their letters, as in "abcde45123". | The binding creates a paragraph's text with its first letter, so each made one. It then joins the two by deleting and copying. | `empty-text.ts` creates the text with the paragraph. |
| A name with a slash or an unreachable gateway showed "Connecting" without end. | An encoded slash gets HTTP 400, which a browser hides, and failed attempts were not reported. | The page refuses that name itself. It reports a failed attempt, or one that takes 3 s. |
| The header covered the edited line, and a notice crushed the title on a phone. | The header was sticky and did not wrap. | Only the editor scrolls, and the header wraps. |

## Joined and changed paragraphs

Two `Y.Doc`s and `updateYFragment` of `@tiptap/y-tiptap` 3.3.3 lose the same text without any server. Yjs cannot move text or rename an element,
so the binding deletes the element and inserts a copy, and Yjs deletes whatever was concurrently typed into the original.

Reinserting the text was rejected without being built. A copy has no reference to its original, so the position would be a guess, and a deliberate
deletion of the paragraph looks the same. The page instead detects text that an update deletes without listing it, which its author therefore had not seen.
Both the typist and the author of the deletion are told, since either may be the one who was offline.

The first notice had only the dropped characters, and showed "start " as "s … art t". The binding finds an edit by comparing texts, so typing before
"two" can reuse its "t". The notice therefore has the whole paragraph.

## The local copy

`y-indexeddb` with one database per document was not enough. After 4410, a tab that is still offline would write its stale content into the new copy, and later discard that copy
with another tab's edits. Each lifetime therefore has a database with a random name. `localStorage` has that name, and for each page with unconfirmed edits its client ID and clock.
Without those, every 4410 would show the deleted text as unsaved, and text that is dropped after a reload would get no notice, since the page has a new client ID.

## The binding's limits

The example already had the newest releases: `@tiptap/y-tiptap` 3.3.3 and Tiptap 3.35.4. The rewritten binding, `@y/prosemirror` 2.0.0-15, was not run. It calls itself unstable,
and needs a release candidate of Yjs 14. `binding.test.js` passes updates directly between two pages in Chromium, and gets each wrong text that was seen through roomd.
That includes a split, after which a concurrent edit of the second half lands in the first.

### Concurrent joins double the text

If two users concurrently join "two" to "one", both get "onetwotwo". If both make it a heading, they get two headings. Each binding deletes the
element and inserts its own copy, and Yjs keeps both. Nothing is lost, and there is no notice.

No repair was built. The update of a join equals that of a user who deletes the paragraph and types its text again, so removing one copy could delete real
text. A notice would need to know that two pages deleted the same element independently, but Yjs deletions have no author and no clock, and every sync
repeats all of them. A fix needs a binding that represents a block's boundary and type as editable content, which changes the stored documents.

**Cost.** While a user types, the page sends a state vector each second, and both sides answer with the document's deleted ranges. A reload within about 1 s
of an edit prompts. If the connection drops between an edit's commit and its confirmation, a later join of that paragraph causes a needless notice.
No empty paragraph is appended after a last heading, list or code block; Enter or the down arrow creates one.

**Tests.** `examples/tiptap/saving.test.js` and `binding.test.js`.
