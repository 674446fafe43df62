# A join repeated forever if its snapshot did not fit

## Who found it

An independent tester, a model, in the area core.

## How it showed

With a snapshot above `--max-blob-bytes`, the socket stayed silent while the room ran `OnClose` and `OnOpen` in a loop, even after the client had left.

## Cause

A join must end within 10 s. The gateway repeated the open for each lost snapshot, and the marker of each restarted the deadline, although the client had received nothing.

## Fix

An open is repeated at most three times, and then the socket closes with 1013. Output that the gateway withholds no longer restarts the deadline.

## Cost

A join closes if it loses its snapshot four times, even to separate faults.

## Tests

`TestOpenWhoseSnapshotIsAlwaysLostCloses` in `internal/gateway`.
