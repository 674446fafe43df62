# A whiteboard's duplicate lacks the page's unsaved changes

**Found by** a model tester, in Chromium.

**Symptom.** After drawing during an outage and clicking "Duplicate board", the page said "The duplicate is ready", but the duplicate lacked those strokes.

**Cause.** The client queued the request at once, while drafts wait for the next snapshot. The request thus overtook them.

**Fix.** The request waits for `Replica.waitUntilSaved` of the shapes, the checklist and the chat. If a draft has an error, the page refuses with a notice.

**Tests.** `examples/whiteboard/sharing.test.js`: "a duplicate that is requested during an outage has the unsaved changes" and "a board with a change that cannot be saved is not duplicated".
