# An outage of the bucket ended or stalled a continuous backup

**Found by.** A model tester, with a proxy in front of MinIO. It found the last five rows by reading, or they appeared during the fix.

**Cause.** Responses were classified by the SDK's defaults, which treat whatever they do not know as final, and any 200 as a result.

| Fault | Effect | Fix |
|---|---|---|
| A proxy answers 404 in plain text | The backup exits with "its manifest was deleted" or "damaged". A deletion for `erase` counts as done. | Only `NoSuchKey` proves absence. A failed HEAD has no error document, so a GET follows it. |
| Over HTTP/2, one PUT is never answered | That shard's backup stops silently, because other requests renew the connection's deadline. | The client uses only HTTP/1.1, where a connection has one request. |
| The bucket is down at the start | The backup exits after `--timeout`. | The start waits too. |
| A proxy answers 200 with a maintenance page | An upload counts as saved, and a listing as empty. | Each result must have a field that S3 always sends. |
| An unknown host name, 408, 429, most statuses above 504, `OperationAborted`, `IncompleteBody`, `BadDigest` | The request is not repeated. | They are temporary. |
| An upload fails after more than `--timeout`, or that flag is 0 | It is not repeated. | The time counts from the first failure, and 0 means no limit. |
| A scrub meets an outage | It skips those segments for up to a week. A restart clears a recorded damage. | The scrub reports the failure and repeats the segment. Only a successful read clears the record. |
| A listing omits a segment, or a successor has deleted it | The backup says "damaged; use a new directory". | Opening the file decides, and a failed save reports the supersession instead. |

**Still open.** A PUT that fails for the client can be applied later, after an `erase` has succeeded. The next listing deletes that file, within about a minute.

**Tests.** `TestBucketOutageIsNeitherAnAnswerNorPermanent` runs nine operations against ten kinds of outage. The other tests are in `location/faults_test.go`, `backup/damage_test.go` and `e2e/bucket_test.go`.
The order of the errors after a supersession has no test of its own.
