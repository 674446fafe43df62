# A burst of joins through many gateways never ended

## Who found it

An independent tester (a model), in the area core.

## How it showed

1,000 clients joined a room with an `OnOpen` of 30 ms through 16 gateways. Under 300 got in. The room then ran only the opens of sockets that had timed out, for as long as clients retried.

## Cause

Each gateway admitted 32 opens, whatever they cost and however many gateways did the same. Together they exceeded the stall timeout, so the queue was not bounded by time.

## Fix

A gateway admits no more opens than its stream's [event limit](burst-of-one-socket-closes-other-editors.md), which falls to 8 while the room has a standing queue, [or than its other queued events](busy-room-admits-one-join-per-round.md). The other upgrades wait unanswered, and a refusal costs the room nothing.

## Cost

The first batch of a room's joins has 8 instead of 32. One open of each gateway must still fit in 9.25 s, which allows 230 ms with 40 gateways.

## Test

`TestJoinsOfASlowRoomAreNotAdmittedOnlyToTimeOut`.
