# A gateway's shutdown cut off transfers

## Who found it

An independent tester, a model, in the area guards.

## How it showed

After SIGTERM, an upload was reset, a response was truncated, and a downloading socket ended with 1006.

## Cause

A transfer that makes progress must not be cut off. The drain waited only for streams and sockets, and gave sockets a fixed 2 s. An HTTP connection has no stream while it transfers a body.

## Fix

The drain waits for uploads, responses and sockets while any has made progress within 25 s, for up to 10 minutes. Then an upload gets 503, and unfinished output is aborted.

## Cost

A shutdown can take that much longer. After a download it waits 2 s more, for the output that the kernel still has.

## Tests

`TestDrainWaitsForTransfersThatMakeProgress` and `TestDrainEndsDespiteStalledTransfers` in `internal/gateway`.
