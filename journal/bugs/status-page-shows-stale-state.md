# The status page showed stale state as live

**Found by.** An independent tester, a model, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| After its controller stopped, all nodes stayed green, and the warning could be off screen. | The rule that dims the page required the warning and the content to be adjacent, and an element had been added between them. | The rule is independent of their order and also removes the colors. The warning is sticky. |
| A stopped store showed 0 B used and free. Other roles, and `roomd status`, had zeros too. | The controller omits the figures of a node that is down or removed, and they were printed as zeros. | `NodeStatus.HasReport` decides. The page shows "no report", and the command shows dashes. |
| While its name was selected, a host that was being drained stayed "active". | A selection pauses the page, and only problems and notes ended the pause. | A change of any node's state ends it too. |
| A host without rooms stayed "draining". | The view has one state for both. | The page shows "drained". The state in `--json` and in metrics is unchanged, because scripts read it. |

**Cost.** A script that parses the table of `roomd status` gets `-` for such a node. `--json` is unchanged.

**Test.** The second test of `sdk/js/test/browser/statuspage.test.js`, and `TestStatusShowsNoFiguresForNodeWithoutReport`.
