# The tldraw example lost changes, or showed wrong ones

**Found by.** Model testers, in Chromium and on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| After an image of 1.7 MiB, the page reconnected forever without a message, and nothing more was saved | Its base64 exceeded the limit of a value. The turn failed, and the page sent the same change again. | The page refuses such a file. The room refuses single records that it cannot store, and tells the page why. |
| A drawing of 21,000 confirmed shapes could not be opened | The reply parsed and serialized each record, at 100 µs each, and nothing bounded the drawing | The reply gets the stored text, and a drawing is limited to 16 MiB. A full one of 31,000 shapes opens in 0.7 to 0.9 s, and one of 164,000 tiny records in 1.2 to 1.3 s. |
| A page that was offline during a restore kept removed shapes, and missed new ones | The restored room counted through the same clocks again | Each instance starts a range of clocks at a random distance. A clock outside the ranges gets the whole drawing. |
| A reload discarded offline strokes without a prompt | The page did not look at its unconfirmed changes | It shows a warning, and asks before it unloads |
| After a move, a new page saw another's first name and page | The attachment had only the first presence record | It is saved whenever more than the cursor or the view changes |

**Cost.** A change takes about 0.4 ms per shape, so one of over 2,000 shapes is refused. Up to about 4,000 were sometimes saved before, and larger ones stopped all saving.

**Test.** The last three tests of examples/tldraw/page.test.js. None times the reply to a large drawing.
