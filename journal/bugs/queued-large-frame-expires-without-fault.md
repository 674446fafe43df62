# A large frame expired behind other output

## Who found it

Independent testers, which were models, in the areas clients, core and stress.

## How it showed

A client needed over 30 s for one large frame, and then got 1013 instead of the next. Each reconnect ended the same way.

## Cause

A transfer that makes progress must not be cut off. The host discarded a blob after 30 s without a read, but a gateway reads only the first blob in a socket's queue.

## Fix

A read renews all blobs of its socket. Every 3 s, a gateway renews one blob on each host that a client still needs, since a blob can also wait behind broadcasts or the blob of an earlier owner.
A renewal is a read of one byte, or of none if the client is stalled, so hosts of earlier builds accept it. The gateway ends a transfer after `--peer-timeout` without progress.

## Cost

One small round trip per waiting client every 3 s. A stalled client keeps its blobs for 60 s instead of 30 s, unless the host needs the memory.

## Tests

`TestBlobIsRenewedWhileItWaitsBehindOtherOutput` in `internal/gateway`, and `TestRenewalKeepsAllBlobsOfItsRecipient` in `internal/host/blobstore`.
