# The checker excuses two kinds of wait that P5 forbids (open)

**Found by** model reviews of the checker, by reading. Neither is known to have hidden a late gateway.

| Accepted wait | Cause | Test, an expected failure |
|---|---|---|
| Up to 10 s for a frame that is sent just after the epoch message. The gateway allows 2 s if it arrives within 0.5 s without an [echo](../mass-wakes.md#frames-that-follow-a-handoff), which the load generator always sends. | A history has the time at which the client sent the frame, and not that of its arrival. | `TestEditJustAfterTheEpochMessageHasTheHandoffLimit` |
| An edit that has arrived, while a later segment of the same half second is in TCP's backoff, after a failure of the route. | The load generator first reads the kernel's state after 0.5 s, and does not know the edit's offset in the stream. | `TestInputDelayOmitsAnAcknowledgedEditWhileDataArrives` |

**Not fixed.** These changes were examined by reading, and not built:

- The handoff's limit for the first 0.1 s after the message would report a correct gateway that reads the frame late. The case "stall follows a handoff" accepts such a history.
  The gateway's own tests cover the 0.5 s.
- The kernel's count of written bytes before each later frame is not that offset. The reactor sends at the end of its iteration, and `Buffered` can omit the
  last write, so an unsent edit could count as acknowledged. Connections would have to count their bytes below TLS.

**Allowances that stay.** Clients measure a wait outside the gateway, so `check` and `bench` allow 2.2 s, and `chaos` 2.5 s. The simulator has no scheduling delay,
and allows 2.05 s. Under lasting loss, the checker [also reports waits](../independent-check.md#review-of-the-backoff-rule-and-of-repeated-queries) that the network may have caused.
