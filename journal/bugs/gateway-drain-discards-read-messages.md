# A drain discarded messages that it had read

## Who found it

An independent tester, a model, in the area core.

## How it showed

A client sent 500 edits to a slow room, and the gateway read them all. After SIGTERM the socket closed with 1012, but only 287 to 462 edits were stored.

## Cause

Code 1012 says that all messages that were read have committed. A socket keeps its input beyond two unsent frames undecoded, and beginning a close discarded that backlog.
The gateway then went on reading and discarding until the decoded frames had committed. A socket that was upgraded to search its messages for a token also got 1012, although none had run.

## Fix

A drain or rebalance stops reading the socket, and appends the close event only when the backlog is empty. Frames keep their deadlines, which give 1013.
So does the end of a shutdown's time, which used to drop the connection, and a refusal before admission.

Closing with 1013 whenever a backlog exists would also have been true, but would leave every busy plain client with an unknown outcome at each deploy.

## Cost

A socket with a backlog closes later. The bound on a shutdown is unchanged: `--drain-duration` plus about 12 s.

## Tests

`TestDrainCommitsEveryFrameThatItHasRead`, `TestDrainReportsAnUnknownOutcomeIfFramesDoNotCommitInTime` and `TestDrainConfirmsNoMessageThatPrecededAdmission` in `internal/gateway`.
