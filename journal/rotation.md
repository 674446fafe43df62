# Rotation without closes, and rebalancing gateways

## The problem

Nodes read JWT keys and link credentials only when they started. A new JWT secret took two restarts of every gateway, and a new link authority three,
each of which closed every socket. After a rolling restart of two gateways, their sockets were split 900 to 0, and stayed so.

## Reloading

The gateway's certificate was already reloaded: a handshake read the files, at most once per second. That mechanism became `filewatch`, and had to change to serve links.

| Option | Result |
|---|---|
| Read during a handshake, as before | Rejected. Links are rarely dialed, so a node can miss step 1 of a rotation, then read the mismatched pair of step 2, and keep credentials that do not trust the new authority. An invalid file is also not reported until it matters. |
| inotify | Rejected. It needs a case for each way of replacing a file, such as the symbolic links of Kubernetes. |
| SIGHUP | Rejected. Nothing sends it when Kubernetes updates a Secret. |
| Poll the content every 500 ms | Chosen. |

A partial file can be valid, so parsing alone does not detect it:

- `AppendCertsFromPEM` and `X509KeyPair` skip a truncated block. A bundle that is cut within its second authority loaded as the first alone. Such a block is now an error.
- A secret that is cut after 32 bytes, or a bundle that is cut between two blocks, cannot be detected. Content therefore applies only after two consecutive reads
  have returned it, which covers a write in progress but not one that has stopped. In a directory, such a secret displaces no other.

The error goes into the node's report, so `status` and the existing alert on its problems show it without a new metric. The first version omitted controllers, which
`status` describes separately. The end-to-end test, which expects a problem for every node, found that.

A `tls.Config` has no callback for a client's authorities. Instead of `InsecureSkipVerify` with a custom check, an endpoint gets the whole current configuration for each link.

### Files that are still being written

Two equal reads do not cover a writer that stalls, as `ssh vault cat secret > secret` can.

| Option | Result |
|---|---|
| Require an end marker: a final newline, or `# end` in a bundle | Rejected. `printf`, `kubectl create secret --from-literal` and cert-manager write none, so rotations that work would stop. |
| Wait longer before a reload | Rejected. It slows every rotation, and only moves the limit. |
| A read lease, which fails while a writer has the file open | Chosen where the kernel grants it, because it needs no history. It needs the file's owner or `CAP_LEASE`, and the manual has root install the files, so it does not suffice. |
| inotify, only to learn that a modified file has not been closed | Chosen for the other files. Polling still finds the changes, so renames and symbolic links need no case. It takes one inotify instance per node. |

We first used inotify alone, and guessed that a close follows every modification. A new timestamp or a `truncate` has none, so an independent tester, a model, kept an old secret valid indefinitely
with `touch -m`. A modification now counts only while the file is open. inotify also misses the writes in a new directory before its watch, and those of an overflowed queue. The lease covers both.
Delaying every file without a history was rejected: each update of a Kubernetes volume is a new directory. Only those in a [replaced directory](bugs/half-written-jwt-secret-is-loaded.md) wait.

### Open links

0.5.0 never verified an open link again, because all links would close together at the last step, so a leak needed a restart. An endpoint now checks a tenth of its links
per tick after each change. A listener's reset makes the dialer back off, whereas a dialer that replaces its own link redials at once. A dialer therefore also redials when its own
certificate gets another issuer, and in the manual's rotation only dialers close links. A renewal by the same issuer redials nothing.

In one run of the default `dev` cluster under `studio` at 500 edits/s, the three steps replaced 0, 71 and 18 of 72 links. Every edit was delivered, the slowest after 29 ms.

### Two secrets at once

| Option | Result |
|---|---|
| One secret per line | Rejected. `openssl rand -base64 64` writes two lines, so existing secrets would change their meaning. |
| Keep a replaced secret for some time | Rejected. A restart would forget it, and a leaked secret could not be withdrawn at once. |
| A directory of keys | Chosen. It also matches a Kubernetes Secret with several entries. |

### Result

Three controllers, three stores, two hosts and two gateways ran on two CPUs, each with its own copy of the files. `bench` held 900 sockets in 300 rooms at 500 edits/s for 50 s, and a second
generator kept joining with the new secret. The run followed docs/security.md for the secret and for the link authority, with a half-written file before each.
One host restarted while only some nodes had the new certificate. The other host, a store and a controller restarted after the old authority was removed.

In this one run, no socket closed, no dial failed, and the checker found no violation. `status` named both half-written files. Afterwards the old secret got 403, and the old credentials could not connect.

## Rebalancing

A socket cannot move between gateways, so its client must reconnect, and the load balancer decides where.

| Option | Result |
|---|---|
| Close the excess once | Rejected. Round robin returns half of it, which would leave 675 to 225. |
| Fail readiness on the fuller gateways meanwhile | Rejected. It would save closes, but sends every new client to the emptiest gateway, and leaves none ready if that one fails. |
| A maximum age for sockets | Rejected. It closes sockets forever, to repair a rare event. |
| The command measures, closes a few, and repeats | Chosen. Neither the controller nor a gateway keeps any state, so an interrupted command leaves nothing behind. |

Two bounds keep the loop from doing harm. It closes only sockets that were open at its start, so a load balancer that returns every client costs one reconnect per client.
Its mean includes the clients that have not returned, so if none returns, it stops at about the excess. Each has a test.

With the same cluster and load behind HAProxy in TCP mode, a rolling restart left 900 to 0. One run each, at the default of 100 closes/s:

| `balance` | Closed | Result | Duration, including the final wait of 2 s | Violations |
|---|---|---|---|---|
| `leastconn` | 419 | 481 to 419 | 6.6 s | 0 |
| `roundrobin` | 822 | 489 to 411 | 11.2 s | 0 |
| The room hash of `deploy/haproxy`, in HTTP mode | 784 | 488 to 412 | 10.8 s | 0 |

In those runs, some dials failed and the p99 of joins was 3 to 5 s. A run with `roundrobin` that started the second gateway late, instead of restarting both,
isolated the command: 819 closes, no failed dial, and joins with a p99 of 18 ms.
