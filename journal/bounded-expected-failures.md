# Bounding what an expected failure accepts

## The problem

A marked test ran in a child process, and passed if that failed with output that matched a pattern. For a simulation the pattern was "a socket closed".
One close then excused any other failure of the run, even a lost write, and any number of further closes. A review by a model found that.

## The options

| Option | Verdict |
|---|---|
| Stricter patterns | They still accept a second failure beside the first, and a `require` ends the test before its later checks. |
| Count the failures in the child's output | It depends on the format of each assertion library. |
| **The test runs normally, and one figure has a range** | Chosen. `knownissue.Range` needs no child process. In the simulator, `knownCloses` also limits the closes' reasons and the rooms that violate P5, and allows no other violation. |

## What the patterns had hidden

Each cell has the seeds 1 to 3, unless it says otherwise.

| Scenario | Closes | Also found |
|---|---|---|
| A zone heals over slow host interfaces | 7,315 to 7,849 of 9,000 | Under 1,800 sockets are back after 10 s. |
| A gateway with small rooms has a third of its bandwidth | 829 to 883 | 52 to 63 rooms violate P5. |
| A gateway has three tenths of its packet rate | 0 in four of eight seeds, otherwise 950 to 1,791 | Up to 112 rooms violate P5. |
| A deploy over slow host interfaces | 325 to 1,149 | Some close with `overload`. |

The review had suggested removing the third marker, because the default seed passes. The other seeds show that the bug remains.
No run violated P1 to P4. The checker stops at a room's first violation, so it says nothing about those for a room that violates P5.

## Restored cases

- A rollout's abort on saturated stores had lost four fifths of its edits after a failure. With them, two of five seeds close two or three sockets. The smaller workload closes one with seed 2.
  Both cases are now expected failures. The smaller one closes a socket in 5 to 10 of 60 seeds, and any change of timing alters which, so no seed can be required to pass.
  The saturated stores are degraded in turn, and a handoff meets five elections in 2 s. Adding revert slots more slowly changed nothing, and keeping a displaced store in service for 3 s left 8 of 60.
  At first the test dropped the rooms of closed sockets from its final check. They now reconnect, and must have every answered edit.
- A mass join with 0.8 s of saturation evicts nobody, and one at 300 writes per second closes no socket. Both pass.
- After a zone's cut, 1 to 48 per mille of the streams pause for over 1 s, in nine runs. The goal is 30, so that check is an expected failure.
