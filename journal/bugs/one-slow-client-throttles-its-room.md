# One slow client throttled its room

## Who found it

A review by a model; see the [independent check](../independent-check.md).

## How it showed

A client opened most sockets of a room and read them slowly. The room then took 100 events/s from everybody else.

## Cause

One slow reader must not delay the others. The host required two lagging sockets and a majority, but counted sockets, which one client can open in any number.

## First fix

A client is a token subject together with an address, or an IPv6 /64 network. Gateways report sums of their sockets' client hashes, and of their squares.
From those the host saw whether all lagging sockets belonged to one client, and then did not throttle. A reader with two addresses or subjects passed that test.

A time limit on throttling was not built: a client could reconnect, and a long flood would close its readers.

## Second fix

The host also requires a flood: output of over 1 MiB/s for the lagging sockets together. [Backpressure](../flood-backpressure.md#floods-and-slow-readers) has the options, and a rule that failed.

One address could also take all sockets of a room. `--max-address-sockets` limits it. A default for every address would have capped a load balancer without the PROXY protocol,
and the load generator, so the default applies only to public addresses. Closing a socket of the largest address to admit another would need no such distinction,
but would close the clients of one load balancer for those of the next.

## Third fix

Many slow sockets with two identities looked like the ordinary readers of a flood: a hundred slowed a room once it broadcast about 10 KiB/s.
The rate now [counts per socket](../flood-backpressure.md#a-rate-per-socket-and-a-survey), and the room keeps 1 MiB/s while another client keeps up.

## Tests

`internal/host/stream_readerlag_test.go`, `internal/gateway/output_readerlag_test.go` and `internal/gateway/join_addresslimit_test.go`.
`internal/lab/sim/slowreaders_test.go` has whole clusters.
