# A half-closed HTTP request got no response

## Who found it

An independent tester (a model), in the area clients.

## How it showed

A client sent a whole request and closed its sending direction. It got no response, although the request often committed.

## Cause

The gateway kept reading while the request waited, and the end of input closes a connection.

## Fix

The gateway does not read from the end of a request until its response has been written.

## Cost

Up to four more system calls per request. A client that disconnects without a reset keeps its descriptor until its response is due.

## Test

`TestHalfClosedClientGetsItsResponse`.
