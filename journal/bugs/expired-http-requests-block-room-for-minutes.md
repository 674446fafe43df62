# Expired HTTP requests blocked a room for minutes

## Who found it

An independent tester (a model), in the area stress.

## How it showed

After a burst of 4,000 requests of 20 ms, most got 504. The room still ran them, and served nobody else on that gateway for another 94 s.

## Cause

All requests entered the stream's queue at once, ahead of any later frame, and expiry removed only frames. The next arrival thus paid for the time that the requests held.

## Fix

A stream's requests take turns with its sockets: two, [or half of the round](busy-sockets-starve-http-requests.md), are unsent events, and the others wait in `requestQueue`. A request that expires before any host has seen it is dropped.
Dropping alone would not have sufficed, because an edit behind the burst would have expired with it.

## Cost

In an overloaded room, all HTTP clients of a gateway together get the share of one socket.

## Test

`TestEditsOvertakeABurstOfRequestsAndExpiredOnesNeverRun`.
