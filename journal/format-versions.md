# Writing only what every member reads

**Problem.** The first host that was upgraded from 0.2.0 wrote outbox segments that the other hosts refused. If it crashed, no host could run its rooms.
Only pruning waited for all members, through a number in the heartbeat acknowledgments that an old node could lower again by joining.

These options were reasoned, not measured.

| Option | Verdict |
|---|---|
| Send that number to hosts too | It is not committed, so nothing keeps an old node out after new data exists |
| Use the link protocol's version as the format | Every change of a message would end the possibility of a rollback |
| An operator finalizes each upgrade | The safest for rollbacks, but a cluster whose operator forgets it never gets the new format |
| **A format in the view, raised after all nodes have supported it for 10 minutes** | Chosen. Raising it and admitting a node are ordered by the same commits |

Without the delay, the eviction of the last old host would raise the format and prevent its return. A new cluster has no delay.

Outbox segments of version 2 do not wait for the view, because that would need a second implementation of queries and relayed presence. The upgrade from 0.2.0
has a step in the changelog instead.
