# Viewers that left together closed the editors of their gateway

**Found by.** An independent tester of the core, a model, on real processes.

**Symptom.** 2,500 viewers sent Close frames at once, and `OnClose` took 5 ms. The four editors on their gateway closed with 1013.

**Cause.** The gateway's [reordering](burst-of-one-socket-closes-other-editors.md) counted each close as the share of its own socket, so no edit could overtake any of them.

**Fix.** Closes count as one sender, as opens and requests do: a round has as many as there are open sockets with frames, up to four (`computeRounds` in `internal/gateway/eventorder.go`).
Waiting closes also let the editors' backlogs catch up at each reordering. A close for which a client waits keeps its round: one that precedes a repeated open, or that decides a deferred frame.

The first version had no upper limit, so an edit waited for twice as many closes as there were editors. Another tester, a model, closed 160 to 195 of 200 editors with 600 closes of 30 ms.
A limit of 16 still closed 60 simulated editors beside closes of 100 ms, while the editors' backlogs caught up only above two closes per sender. With four, and that threshold limited likewise,
none of the 200 closed, and the slowest edit took 2.0 s, in one run.

**Cost.** While many closes wait, a later open can overtake them. If it resumes a session, the previous socket's `OnClose` runs first, with 1006 instead of the client's code.
Edits wait for the next reordering. With 2,500 and with 5,000 viewers no editor closed, and the slowest edit took 0.5 s, in three runs.

**Tests.** `TestClosesOfLeavingViewersShareTimeWithTheEditorsOfTheirGateway` and `TestClosesOfLeavingViewersShareTimeWithManyEditors`.
