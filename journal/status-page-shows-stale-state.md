# The status page can show stale state as live

An independent tester, a model, found these in Chromium. They are open: no fix has been attempted, and they have no browser tests yet.

| Symptom | Probable cause |
|---|---|
| After its controller stops, all nodes stay green, and the warning can be off screen. | The style rule that dims a stale page no longer matches. |
| A stopped store shows 0 B used and free. | A missing report is printed as zeros. |
