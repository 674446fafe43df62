# A double click dismisses two mentions

**Found by** a model tester, in Chromium.

**Symptom.** A double click on the × of a mention in the whiteboard's inbox also deleted the next one.

**Cause.** The first click removes the row, so the second hits the next row. Only the checklist ignored that click.

**Fix.** `handleRemovalClick` ignores it for the checklist, the inbox and the alerts that hold unsaved text.

**Tests.** `examples/whiteboard/mentions.test.js`: "a double click dismisses one mention". `editing.test.js`: "a double click dismisses one alert with unsaved text".
