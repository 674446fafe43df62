# The checker excused two kinds of wait that P5 forbids

**Found by** model reviews of the checker, by reading. Neither is known to have hidden a late gateway.

| Accepted wait | Cause | Test |
|---|---|---|
| Up to 10 s for a frame that is sent just after the epoch message. The gateway allows 2 s if it arrives within 0.5 s without an [echo](../mass-wakes.md#frames-that-follow-a-handoff), which the load generator always sends. | A history has the time at which the client sent the frame, and not that of its arrival. | `TestFrameWithoutAnEchoJustAfterAMoveHasTheHandoffLimit`, and the checker's cases with `arrival` |
| An edit that has arrived, while a later segment of the same half second is in TCP's backoff, after a failure of the route. | The load generator first reads the kernel's state after 0.5 s, and does not know the edit's offset in the stream. | `TestInputDelayOmitsAnAcknowledgedEditWhileDataArrives` |

**Fix.** The clients of `no_echo_share` omit the echo, and send a pong behind their first request after the epoch message. The gateway answers it with the time since the
handoff's end, and the checker applies the 0.5 s itself. With that allowance removed from the gateway, the simulator's test reports a wait of 2.67 s, which the checker used to accept.
The load generator's client also counts its bytes below TLS, so the monitor compares each request's end offset with the acknowledged bytes.

**Rejected by reading:**

- The handoff's limit for the first 0.1 s after the message would report a correct gateway that reads the frame late. The case "stall follows a handoff" accepts such a history.
  The gateway's own tests cover the 0.5 s.
- The kernel's count of written bytes before each later frame is not that offset. The reactor sends at the end of its iteration, and `Buffered` can omit the
  last write, so an unsent edit could count as acknowledged.

**Allowances that stay.** Clients measure a wait outside the gateway, so `check` and `bench` allow 2.2 s, and `chaos` 2.5 s. The simulator has no scheduling delay,
and allows 2.05 s. Under lasting loss, the checker [also reports waits](../independent-check.md#review-of-the-backoff-rule-and-of-repeated-queries) that the network may have caused.
