# The awareness test counted another document's turn

**Found by** a model that ran the JavaScript tests on loaded CPUs.

**Symptom.** "shares awareness without turns" in `yjs/test/cluster.test.js` sometimes counted one turn, with either provider.

**Cause.** The test was wrong. It compared `roomd_host_turns_total`, which covers all rooms, on a cluster that it shared with earlier tests.
A build that logged every turn failed 2 of 32 times under load. Both extra turns were the cleanup alarm of the previous test's document, which is due 5 s after a deletion.

**Fix.** The test starts a cluster of its own. It still requires exactly zero turns for the same messages.

**Cost.** Two more cluster starts per run.
