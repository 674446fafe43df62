# A reset link to a healthy host closed its downloads

**Found by.** An independent tester of the core, a model, on real processes.

**Symptom.** A firewall rejected the path from one gateway to one host. Edits were relayed within 0.15 s, but 3 of 16 large replies ended with `1013 lost output`.

**Cause.** Only the view tells whether a host has lost its blobs. The gateway took any failure of its bulk link for that loss.

**Fix.** While the view lists the host, the gateway dials again and repeats the unanswered reads, until 1.9 s after the last answer. This covers HTTP responses too.

**Cost.** After a crash, a lost download closes or is repeated at the host's eviction, instead of at the reset.

**Tests.** `TestDownloadsSurviveResetsOfTheLinkToAListedHost` and `TestDownloadFromAListedHostThatStaysUnreachableClosesInTime`.
