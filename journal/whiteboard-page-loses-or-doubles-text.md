# The whiteboard page can lose or double text

An independent tester, a model, found these in Chromium. They are open: no fix has been attempted, and they have no browser tests yet.

| Symptom | Probable cause |
|---|---|
| Undo and redo during remote edits double text, restore nothing, empty the chat box, or move the focus there, so that a note's text is sent as a chat message. | All inputs share the browser's undo history, and `showText` assigns their values. |
| After a reconnect, text that another user deleted returns. | The page resends an insertion that had committed. |
| A double click on a checklist item's delete button deletes two items. | The next item moves under the pointer. |
| A note is cut off after five lines, without a sign. | Its size is fixed. |
