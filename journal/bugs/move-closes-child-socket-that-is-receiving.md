# A move closed a child's socket that was receiving output

## Who found it

An independent tester (a model), in the area core.

## How it showed

A child's socket had queued 200 slow edits, and got a broadcast for each. A move closed it with 1013, a millisecond after the last broadcast.

## Cause

The handoff deadline counts from the socket's last output, but the gateway recorded neither tagged broadcasts, which children use, nor acknowledgments.

## Fix

While events wait, a stream keeps the time of the last broadcast for each tag. An acknowledgment counts as a reply.

## Cost

One map update per tag of a broadcast.

## Test

`TestHandoffDeadlineCountsFromTheLastTaggedBroadcast` and `TestHandoffDeadlineCountsFromTheLastAcknowledgment`.
