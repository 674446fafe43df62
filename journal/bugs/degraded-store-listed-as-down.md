# A degraded store was listed as down

**Found by** the simulator: `TestSaturatedStoreLosesItsLeadershipsDuringADeploy` failed with seeds 7 and 11, and after a change of the schedule with seed 1.

**Symptom.** The controller degraded a store with 25% loss after about a second, but the status did not say so within 2 s.

**Cause.** The status listed any node as down at a heartbeat age of 350 ms, which one or two retransmissions exceed.
The fault thus hid its own diagnosis, although the status should show the view's state and its reason.

**Fix.** A degraded node that is still connected is down only after 2 s, the timeout after which the view marks a store as down.

`TestLossyMachineLosesItsWork` showed a related fault with seed 11. A store that stalled before it had reported its loss kept "hosts wait for it"
as its reason. That symptom is now replaced, once, by the cause that the store reports.

**Cost.** The status shows a degraded node that freezes as down up to 1.65 s later. No decision of the controller changes.

**Tests.** The first test also runs seeds 7 and 11, and passed seeds 1 to 40. `TestCauseOfAStoreStallReplacesItsSymptom` covers the reason.
