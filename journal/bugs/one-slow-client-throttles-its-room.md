# One slow client throttled its room

## Who found it

A review by a model; see the [independent check](../independent-check.md).

## How it showed

A client opened most sockets of a room and read them slowly. The room then took 100 events/s from everybody else.

## Cause

One slow reader must not delay the others. The host required two lagging sockets and a majority, but counted sockets, which one client can open in any number.

## Fix

A client is a token subject together with an address, or an IPv6 /64 network. Gateways report sums of their sockets' client hashes, and of their squares.
From those the host sees whether all lagging sockets belong to one client, on however many gateways. If the room has another client, it is not throttled, and those sockets close at their output limit.

A time limit on throttling was not built: a client could reconnect, and a long flood would close its readers.

## Cost

Three trailing fields in each message of events, usually 7 bytes, which earlier builds ignore. Slow readers that share one address and subject no longer slow a sender elsewhere.
A client with two addresses or subjects still counts as two. Anonymous clients behind a proxy without the PROXY protocol cannot be told apart.

## Tests

`TestLaggingSocketsOfOneClientThrottleNoOtherClient` in `internal/host`, and `internal/gateway/readerlag_test.go`.
`TestSlowReaderWithTwoAddressesThrottlesNoSender` and `TestOneAddressCannotTakeAllSocketsOfARoom` are expected failures. They show a client that counts as two, and that no limit is per address.
