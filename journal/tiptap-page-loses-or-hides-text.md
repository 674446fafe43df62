# The Tiptap page lost text or hid its state

**Found by.** An independent tester, a model, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| For 30 s after a silent loss of the network it said "Connected", and a reload discarded what was typed, without a prompt. | It inferred saving from `provider.synced` and `bufferedAmount`. y-websocket has no acknowledgments. | After an edit it sends a state vector, whose answer follows the commit of all earlier messages. A reload prompts until then, and the status reports a wait of 3 s. |
| Text typed offline disappeared if someone else joined its paragraph to another, or changed its type. | The binding: see below. | The page shows the paragraph with that text in a notice, to be copied. |
| After 4410, tabs kept the old text. | The page did not act on that code. | It opens a new `Y.Doc` and says so. If it had unsaved edits, it shows its old text. |
| A name with a slash or an unreachable gateway showed "Connecting" without end. | An encoded slash gets HTTP 400, which a browser hides, and failed attempts were not reported. | The page refuses that name itself. It reports a failed attempt, or one that takes 3 s. |
| The header covered the edited line, and a notice crushed the title on a phone. | The header was sticky and did not wrap. | Only the editor scrolls, and the header wraps. |

## Joined and changed paragraphs

Two `Y.Doc`s and `updateYFragment` of `@tiptap/y-tiptap` 3.3.3 lose the same text without any server. Yjs cannot move text or rename an element,
so the binding deletes the element and inserts a copy, and Yjs deletes whatever was concurrently typed into the original.

Reinserting the text was rejected without being built. A copy has no reference to its original, so the position would be a guess, and a deliberate
deletion of the paragraph looks the same. The page instead detects text that an update deletes without listing it, which its author therefore had not seen.
Both the typist and the author of the deletion are told, since either may be the one who was offline.

The first notice had only the dropped characters, and showed "start " as "s … art t". The binding finds an edit by comparing texts, so typing before
"two" can reuse its "t". The notice therefore has the whole paragraph. For the same reason, letters can be out of order where the binding
keeps the element, as it does for the empty paragraph after a new last heading. No letter is lost there, and there is no notice.

**Cost.** While a user types, the page sends a state vector each second, and both sides answer with the document's deleted ranges. A reload within about 1 s
of an edit prompts. If the connection drops between an edit's commit and its confirmation, a later join of that paragraph causes a needless notice.

**Test.** `examples/tiptap/saving.test.js`. The test of the offline notice in `editor.test.js` no longer expects the warning about paragraph types.
