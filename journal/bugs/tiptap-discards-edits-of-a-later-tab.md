# The Tiptap page discarded the unsaved edits of a later tab

**Found by** a model tester, by reading, and then shown in Chromium.

**Symptom.** A second tab stored offline edits in IndexedDB, and was closed. After 4410, the first tab deleted them without showing them. After 4409, "Merge the copy" omitted them.

**Cause.** A page read the shared copy, and its marks of unsaved edits, only when it loaded.

**Fix.** It reads both again before it discards or merges the copy.

**Tests.** "does not silently discard the unsaved edits of a tab that was opened and closed later", in `examples/tiptap/saving.test.js`.
