# One client that did not read took all blob memory of a host

## Who found it

Independent testers, which were models, in the areas stress and core.

## How it showed

A socket requested hundreds of large replies and read none. Joins and large replies in every other room of that host then failed with 1013.
In another run, unread snapshots with shared parts grew a host to 2.7 GiB while it counted 68 MiB.

## Cause

Shared memory must be charged to its holder. The blob store had one total, and discarded the newest blob at the limit. It did not count a blob's list of parts.
The gateway counted a queued blob as 64 bytes, so it kept reading requests.

## Fix

The store charges each byte to a room, and to a socket unless several share it. At the limit it evicts from a room that holds over half, then from stalled readers, then from the largest room.
Among equals the newest loses, so that transfers finish in an overload. Lists of parts count.
A batch of turns ends at 16 MiB of blobs, because the store sees them only afterwards.

The gateway stops reading a socket whose further blobs exceed its output limit, until that socket reads. It closes the socket after `--peer-timeout` without progress.

Two options were rejected without being built. A fixed share per socket would refuse frames that `MaxSendSize` allows. Pausing a socket until its blobs fit its limit would delay the edits and pings of a slow client for minutes.

## Cost

A full store scans its sockets for each new blob. A large transfer can be evicted for smaller ones. Joins with very large snapshots run in smaller batches. No format or message changed.

## Tests

`internal/host/blobstore/eviction_test.go`, and `TestSocketWithUnreadBlobsIsPausedAndThenClosed` in `internal/gateway`.
