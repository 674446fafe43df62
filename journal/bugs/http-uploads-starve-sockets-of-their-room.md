# HTTP uploads starved the sockets of their room

## Who found it

An independent tester (a model), in the area core.

## How it showed

While 48 clients posted 1 MiB each in a loop, a single small edit waited for up to 14.5 s on an open socket.

## Cause

Requests and frames shared one input budget. Uploads filled it, which paused the sockets, and the next upload took the freed bytes before a socket was resumed. The limit slowed others than its holders.

## Fix

Requests have their own budget of `--room-input-limit`. At that limit requests get 503, and sockets are still read. Likewise, a flood of frames no longer causes 503.

## Cost

A room can hold twice `--room-input-limit` on a gateway. `--input-limit` still covers both.

## Test

`TestUploadsAtTheirLimitDoNotPauseSockets`.
