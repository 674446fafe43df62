# Large replies through several gateways close sockets when their room moves

**Status.** Open. No fix was attempted.

**Found by.** An independent tester of flow control, a model, on real processes. It remains from [an earlier bug](concurrent-responses-close-the-rooms-sockets.md).

**Symptom.** Four gateways sent 16 concurrent GETs with responses of 4 MiB to one room, whose hosts shared 200 Mbit/s. The transfer got the owner degraded, so the room moved.
Editors then got `1013 lost output`, and requests `504 lost output`, in four of four runs. With one host, none of five runs lost output.

**Cause.** This is from reading the code, and was not traced. Each gateway's redirect waits behind up to 8 MiB on its old link, so the gateways reach the new owner at different times.
The responses to the first ones displace the waiting response of a gateway that has not attached. `sendDisplacedOutputs` (`internal/host/outbox.go`) needs a subscribed stream, so that response is trimmed.

**Possible fixes.** The new owner could suspend all events until each stream with waiting replies has attached, but a crashed gateway would then stall the room.
An outbox that drops acknowledged replies out of order would avoid that, but trims are prefixes today.

**Test.** `TestLargeRepliesThroughSeveralGatewaysAllArriveAfterAMove` is an expected failure.
