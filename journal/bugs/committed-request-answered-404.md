# A committed request was answered with 404

## Who found it

An independent tester, a model, in the area core.

## How it showed

The only host of a room type crashed between the commit of a POST and its response. The client got `404 unknown room type`, which says that the request did not run.

## Cause

A refusal is true only if no host has run the event. The gateway inferred that from the lack of an answer to its attach, but events follow an attach without waiting for the answer.
Sockets were affected too: they got the permanent 1008, and the gateway forgot a stream that the room still had.

## Fix

A stream is refused for its type only before its first attempt, or by the host of that attempt. Later it waits for an owner like any other.
If none appears, requests get 504 and sockets 1013, and the stream is ended when a host of the type returns.

## Cost

Those clients get their answer after up to 2 s instead of at once.

## Test

`TestTypeIsNotUnknownToAClientWhoseEventAHostMayHaveRun` in `internal/gateway`.
