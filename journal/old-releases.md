# Ending support for old releases

**Problem.** Up to 0.5.0, any two releases could run in one cluster. Each difference between them had its own mechanism, in the link handshake, the controller,
the gateway, the host and the Yjs room type. Three known issues existed only in such mixed clusters, and every change to those files had to keep cases that no test ran on real processes.

**Decision.** A rolling upgrade starts from 0.5.0 at stored format 5. One check in the link handshake refuses any earlier node or command, and says what to do.
Stored data of every release still opens, and `TestEarlierDataDirectoriesOpenWithAllContent` now has a data directory that each release from 0.2.0 on wrote.

| Where to refuse an old node (reasoned, not measured) | Verdict |
|---|---|
| Raise the link's minimum version | 0.3.0, 0.4.0 and 0.5.0 all have version 2, so it cannot separate them. |
| The controller's admission | An old standby controller still offers its view, and an old store still votes, because neither needs admission. Each had its own mechanism for that reason. |
| **`Hello.LatestFormat` below 5** | Chosen. 0.5.0 was the first release to send that field, and every link begins with it. Older nodes log the refusal's text. |

## What stays

| Code | Why |
|---|---|
| Writers of formats below 5 | A stopped cluster of an old release starts with its old format, which rises after 10 minutes. Until then its operator can still go back. |
| Checks for omitted trailing fields | Stored records have the same encodings as messages, and a removed check would save one line. |
| The slots of deleted fields, such as the takeover count in a room's header | Fields are positional, and both stored data and 0.5.0 have them. |
| The prefix of a cause as the encoding of `EvidenceRecentTurn` | A field of its own would be a trailing list in three messages and one record, and the prefix would still be needed for 0.5.0. |

## Libraries that were not adopted

A review estimated that five libraries could replace about 500 lines. Those files have 517 lines in all, and most of them are rules that the libraries lack.

| Library | For | Result |
|---|---|---|
| `prometheus/procfs` | `evidence/cpu_linux.go` | Built. It saved 5 lines, but parses all fields of each thread's `stat`. A sample took 190 to 197 µs instead of 84 to 89 µs (three runs each, in a test process). A host takes one every 20 ms during a slow turn, and the cost grows with its threads. |
| `google/pprof/profile` | `evidence/profile.go` | Built. The file grew by 10 lines. Taking and parsing a profile of 200 labeled goroutines was faster, 2.8 to 3.1 ms instead of 4.5 ms, but allocated 1.7 MB instead of 0.4 MB (two runs each). |
| `x/time/rate` | `admission.TokenBucket` | Not built. The bucket has about 20 lines of code. It allows a debt, takes a new rate at each refill, and refills only every 4 ms so that work starts together. A wrapper would need all three again. |
| `gobwas/ws` | `websocket/handshake.go` | Not built. Its handshakes read from and write to a connection themselves. The gateway has already parsed the request and answers it later, and the simulator's client must not block. |
| `keyfunc` | `auth/keyset.go` | Not built. The file already uses `jwkset` to parse keys. The rest is the fixes for [a new key under a known ID](bugs/new-key-under-existing-kid-is-refused-permanently.md), [redirects](bugs/jwks-https-url-follows-redirect-to-http.md) and [dead connections](bugs/key-set-fetches-reuse-a-dead-connection.md), which any wrapper would have to keep. |
