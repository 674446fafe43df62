# The Tiptap page can lose text or hide its state

An independent tester, a model, found these in Chromium. They are open: no fix has been attempted, and they have no browser tests yet.

| Symptom | Probable cause |
|---|---|
| For 30 s after a silent loss of the network it says "Connected", and a reload discards what was typed, without a prompt. | editor.ts infers saving from `provider.synced` and `bufferedAmount`. |
| Text typed offline disappears if someone else joins its paragraph to another, or changes its type. | The binding replaces the paragraph's element. |
| After 4410, tabs keep the old text and give no hint. | The page does not act on that code. |
| An invalid document name or an unreachable gateway shows "Connecting" without end. | The page does not report failed attempts. |
| The header covers the line that is being edited after scrolling up. | The header is sticky. |
