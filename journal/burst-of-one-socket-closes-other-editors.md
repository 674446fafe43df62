# One socket's burst closed the room's other editors

## Who found it

An independent tester (a model), in the area stress.

## How it showed

A client sent 300 small frames that took about 40 ms each. The editors on every gateway of the room waited for over 12 s, and closed with 1013.

## Cause

Queues must be bounded by time, but a gateway could send 256 events before the host had timed any. The credit arrived afterwards, and a sent event can be neither overtaken nor withdrawn.

## Fix

`flow.EventLimit` starts a stream at 8 events in flight. It grows with answers while the host reports no queue, [falls back to 8](event-limit-collapse-closes-editors.md) at the lowest credit, and never exceeds four times what the stream has just used.
Four more events may leave to deliver the frame of a socket that had nothing outstanding. The rest waits in the gateway, which serves sockets in turn.

Two designs were rejected without a trial. Reordering at the host cannot help sockets of the same gateway, because a watermark covers a stream's events in order.
A limit that follows latency would mistake a slow disk for a queue.

## Cost

A sudden burst of cheap events needs three more round trips to reach 256 in flight; the effect on latency was not measured. The first 8 events are still sent blindly, so a burst of turns of over a second each can still close others.

A host postpones the commit of numbered cursors, which could now fill the limit. The new trailing field `Events.FillsWindow` makes it commit. An older host ignores the field, so an edit can wait for that postponed commit during an upgrade.

## Test

`TestBurstOfCostlyFramesBarelyDelaysAnotherSocket`, `TestStreamWindowBoundsEventsInFlight` and `TestEventThatFillsTheGatewaysWindowCommitsAtOnce`.
