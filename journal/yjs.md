# Yjs documents

## Problem

Unmodified Yjs providers survived moves, but each application needed about 400 lines of room code for them, and 1,000 idle
sockets cost 267 turns/s. No Go port of Yjs was available.

## What the server computes

A server that integrates operations must rebuild the whole document after every wake. Sync needs less: an update is a set
of operations and a set of deletions, so merging is a union and a diff is a cut at a clock. Operations stay encoded, in
runs of 16 KiB, and are parsed only on arrival and where a run is cut.

`Y.mergeUpdates` keeps every keystroke and all deleted text. Two more steps need no document order either:

- Join an item with the next if cutting one item would have produced the two. Yjs also requires that they are adjacent in
  the document. That is unnecessary, since a client splits the item again when it integrates whatever lies between.
- Replace deleted content with its length. The figures below predate the removal of [deleted shared types](#deleted-content).

Traces from github.com/josephg/editing-traces, sent one transaction at a time through a cluster, each ended with the right text:

| Trace | Updates | Bytes from roomd | Bytes from `Y.encodeStateAsUpdate` |
|---|---|---|---|
| automerge-paper | 259,778 | 277,371 | 311,059 |
| seph-blog1 | 137,154 | 288,434 | 338,310 |
| rustcode | 36,981 | 205,755 | 247,884 |
| sveltecomponent | 18,335 | 75,282 | 98,082 |

The differential test found one defect on its first seed: a cut within a surrogate pair kept the whole character beside
its replacement, which shifted every later clock. It also showed that Yjs replicas themselves diverge if a format that
changes nothing ends within a pair, so the generator avoids that.

## Storage

One snapshot plus a log rewrites 64 MiB per compaction, which no turn can do. Blocks that partition the IDs cost only what
changed. One small update can still delete from every block, so a step has a budget, and puts its remainder back in the log.

The first log key was the position before its record. After a wake the log then looked short, and compaction stopped
halfway; `roomtest.Run` found it. The key is now the position after the record.

For an update above one turn's limit, storing a prefix and asking for the rest would need no state. But others would see
half of a transaction, and an editor binding deletes nodes that its schema rejects. Its records are hidden instead, until
the last is written. If the instance is lost first, the author is asked again.

## Deleted content

Deleted text first stayed until the log was long enough for compaction. A later viewer received it, also after `erase`. Keeping deleted
shared types was also wrong: replacing an array of 50 maps 500 times left 2 MB, where Yjs has 11 KB.

A deletion now rewrites its block in its own turn, and bisects it, so blocks shrink to 2 KiB where a user keeps deleting. The contents
of a deleted type can be in any block, so a sweep reads the whole document, at most once per second per MB.

Of two concurrent `Y.Map.set` calls, every client deletes the loser, but none sends that deletion before its next handshake. The sweep
therefore derives it. The entries of a key form a tree, in which the higher client ID wins among those with one origin, so no document order is needed.
An entry counts only if a client can integrate it.

`erase` did not know of a pending sweep. Waiting for any alarm would never end in a room with a periodic one, and a sweep in each deleting turn
would read the document for every deleted paragraph. The object's record now says that its alarm is a cleanup, and when that series of alarms
began. `erase` waits only for the series that it saw first, so later edits do not restart its wait.

### What the first sweeps missed

They started only on a hint: a deleted type, or the flag of a map entry. A second differential test has clients that undo, work offline, merge
their updates, and lose, delay or repeat some, and it reads the room's storage whenever no alarm is set. In 1,000 histories it found no
value that was wrongly deleted, but 620 left deleted content in storage:

- Content that arrived after its deletion, and an insertion into a type that was already deleted.
- Every conflict, while any client's clocks had a gap, and after a wake, a conflict that a later keystroke decided.
- Conflicts between entries that `Y.mergeUpdates` had stripped of their flag.

| Option | Result |
|---|---|
| `erase` asks each document to sweep (not built) | Needs a new event for rooms without an owner, and proof that its turn committed. |
| Look up each insertion's origins in storage (not built) | An append would read, and conflicts need a reverse index anyway. |
| Every change schedules a check of the cached document, 5 s later (chosen) | No failure in 3,000 histories. It costs one alarm turn per 5 s of editing. |

`erase` now also searches the keys that it reads, and fails if a document without an alarm has garbage. That covers documents of aa4d36d.

The test's first oracle was wrong: a copy can have a higher state vector than Yjs with the same updates, because an orphan loses the reference that
made its client's later items wait. For the same reason a sweep can decide a conflict, so another follows it.

### Cost

These are three alternating runs in `roomtest`, on a busy machine. The document of `ReadAfterChange` has 200,000 items.

| Benchmark | aa4d36d | First sweeps | Now | What changed it |
|---|---|---|---|---|
| `ReadAfterChange`, keystroke | 0.9-1.8 ms | 25-49 ms | 0.8-1.7 ms | The cache has no garbage, so only the changes are searched. |
| The same, deleted value | 0.9-1.8 ms | 32-45 ms | 1.0-1.7 ms | The same |
| The same, deleted map | 0.9-1.9 ms | 29-46 ms | 1.4-2.3 ms | A Bloom filter of each run's references; 34 ms without it |
| The same, after hibernation | 3.8-7.3 ms | 93-178 ms | 3.6-6.8 ms | A stored mark of the last clean version; 176 ms without it |
| `Typing`, no deletions | 5.8-7.8 µs | 5.6-8.7 µs | 5.6-9.0 µs | |
| `Typing`, 20% deletions | 7.3-11.1 µs | 12.7-20.0 µs | 9.1-12.1 µs | Deleting what the last log record holds rewrites only that record. |
| `Typing`, 50% deletions | 4.8-7.1 µs | 10.6-19.2 µs | 5.5-7.3 µs | The same |

Postponing each deletion to an alarm would look faster still in that benchmark, but at five keystrokes per second it adds a commit to most deletions.
A sweep still reads the whole document, and so does the first search after a wake.

## Stalled uploads

A gateway reserved a message's declared size, so 32 sockets that declared 65 MiB and stalled blocked other rooms' pastes for minutes.

| Option | Result |
|---|---|
| Count only what has arrived (not built) | Partial messages can share out the budget and deadlock. |
| Grant half of a loop's budget in doubling steps, and find stalled messages in the 10 s liveness scan | With 200 sockets stalled at 1.1 MiB, no paste arrived in 40 s. |
| Steps of an eighth, also for a room's budget, and a check of partial messages every 100 ms | With 32 or 200 such sockets, pastes of 2 MiB took 0.1 to 0.4 s. With 600, none arrived in 40 s: one whole reservation filled the first half, so every later message also took its whole size, and they ended one at a time. |
| Also count only partial grants against that half (chosen) | With 600, which exceed the whole budget, pastes took 3.3 s for 64 KiB and 8.3 to 8.8 s for 2 MiB. |

A random model of the budgets found no deadlock in 500 seeds. Reading the code found a priority inversion instead: a message that waits for the budget of
large messages keeps its reassembly memory, so twelve of them behind one slow upload stopped another room's 50 KB message for the whole 60 s of a test.
Ending each after 15 s of its own wait failed that test too, as the next ones took over the memory. They now end once that budget has admitted nothing for 15 s.

## Stale clients

To the protocol, a client from before a restore looks like one with offline edits.

| Option | Result |
|---|---|
| A generation in the URL | Needs application code. |
| A tombstone of retired client IDs | `roomd delete` and `restore` remove it, and a restore does not know the IDs that it discards. |
| A marker with a fixed client ID, whose clock is the generation | Two markers merge into the higher, which can hide a stale copy. |
| A marker with a random client ID, recognized by its clock (chosen) | Needs nothing to survive the deletion. The clock is a hash of the address, so a template from another document is accepted. |

`GET` first omitted the marker, so its result could undo a deletion, and `Y.createDocFromSnapshot` threw on it. Every copy now has the
marker. A restore keeps the old one in a retired form, because snapshots refer to it.

## Awareness and tokens

y-websocket sends back every awareness state that it receives, so a prefix cannot select a client's own. The room learns
the client ID in one turn, and then gives the gateway a pattern for it.

Hocuspocus sends its token after the upgrade. Verifying it in the room would put keys on hosts, and let anybody wake any room.
The gateway first searched every message for the shape of a token, and took a signed URL in an awareness state for one. A binary
message now counts only if it is the token message of Hocuspocus. The gateway reads past the first message, because
Hocuspocus sends edits while an asynchronous token is pending. The cost: a y-websocket client with no token is refused only after 10 s.

With 1,000 idle providers of both kinds in 250 documents, hosts ran no turn and one commit in 65 s, and no socket closed.

A gateway relays a frame unchanged, so clients with different prefixes (y-websocket, Hocuspocus, each `sessionAwareness` provider) did
not see each other. Rewriting frames per socket would burden every room's fan-out. The room forwards those documents' awareness instead, at a turn per change.

Hocuspocus names its document only in messages, and its usual URL got 404 and endless retries. The gateway now reads the ID from the
first message. Several documents on one socket would need one socket in several rooms, and remain unsupported.

## Order of messages

The reference servers apply an update whenever it arrives. Doing so would let a stale client change a restored document, because an edit has no marker,
and both providers can send one before their state vector. Ignoring such updates lost those of clients that only write. They now wait in storage for the vector,
for at most 1 s. Holding them in memory would lose them in a move.

The server of Hocuspocus queues 5 MiB before a token. The gateway does too, within a budget that authenticated clients do not share.
To refuse a provider, a document needs its prefix, which the gateway now forwards. Keeping the refused socket open until its first message would have let
it receive its root's broadcasts, and a host of aa4d36d would have taken it for a viewer.

## Revocations in a mixed cluster

aa4d36d ignores the key of a revocation, so revoking waits for stored format 3. A controller of that release ignores the format too, so a document with a
revocation also has a marker that aa4d36d cannot parse. With real processes, a document under edits moved between old and new hosts and through a whole rollback
with the right content. Revoking got 400 on old hosts, 503 on new ones, and 204 after 600 s. An old host was then refused. After a forced rollback
of the controllers, that document answered 500, and another still opened.

## Throughput

The goal was three times the best peer; [the result](../docs/performance.md#yjs) is 1.1 to 1.4 times four processes of it.
The guess that Node.js and a full `Y.Doc` would make the peers slow was wrong: with group commit, y-websocket's server takes about
90 µs per update at its limit, and roomd 61 to 66 µs with three replicas. The goal needs about 30 µs.

The first benchmark was a closed loop that doubled its concurrency. It gave 38,000 to 39,400 updates/s against 29,900 to 39,800, and
no evidence about its generators. The open loop shows that they are not the limit. Its first round lost 13 s of CPU time to other tenants.

| Share of an update at 50,000 per second | µs |
|---|---|
| Gateways: system calls, of which socket writes are 16 | 21 |
| Gateways: the rest | 7 |
| Hosts: the room type, with its storage calls and compaction | 7 |
| Hosts: the rest | 13 |
| Three stores: checkpoints and compactions | 5 |
| Three stores: the rest | 12 |

The gateways alone thus use nearly all of the goal's budget.

| Design | Result |
|---|---|
| Keystrokes join the last log record, up to 160 bytes, instead of taking a key each (kept) | At 50,000/s: 62-70 µs against 65-73, lower in each of three pairs. At 40,000/s: p99 40-43 ms against 47-81. |
| One host, one gateway and three shards (one run; not the default) | At 50,000/s: 64 µs against 74, and p99 69 ms against 124-243. At 70,000/s: p99 222 ms. |
| One frame for a batch's updates (not built) | A socket already gets one write per batch, so this saves bytes and no system call. |
| No echo to the author | It never had one. |
