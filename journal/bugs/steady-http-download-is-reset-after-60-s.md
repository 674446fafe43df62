# A steady HTTP download was reset after 60 s

## Who found it

An independent tester, a model, in the area stress.

## How it showed

A client that read a response of 4 MiB at 50 kB/s was reset after a minute.

## Cause

A transfer that makes progress must not be cut off. One `--peer-timeout` covered the whole of a buffered response.

## Fix

The gateway's sweep follows the unsent bytes of each response, and the timeout counts from their last decrease.

## Cost

A slow client can hold its response's memory for longer, within the output limits.

## Tests

`TestResponseTimesOutOnlyWithoutProgress` in `internal/gateway`.
