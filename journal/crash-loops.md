# Events that crash hosts

**Problem.** Go cannot recover from a stack overflow. The event never commits, so its gateway replays
it to the next owner, and so on through the fleet. The host must find that one event among all the
rooms of the crashed hosts, which have the same takeover count.

## Options

| Option | Hosts lost | Cost to other rooms |
|---|---|---|
| Commit a marker before every turn | 1 | doubles the latency of every edit |
| Markers after one takeover | 2 or more | every ordinary failover limits its rooms to one turn per commit |
| Markers after two takeovers; fail any event found marked twice | 4 | fails the events of busy rooms that were marked at the same moments |
| The same, with second attempts run one at a time per host | 4 | none lost in the test |

The first two rows are reasoned. The last two ran in `TestEventThatCrashesHostsIsConsumed`, with ten
busy rooms that follow the crashing one from host to host, over 20 seeds. The third option fails that
test: the rooms activate together, so their markers coincide with the crash again and again. The
fourth was chosen. An innocent event can still be failed, with 1011, if its host dies of another cause
during both of its marked attempts.

Only events that arrive within 2 s of a takeover are marked. The count is reset by a later commit,
which a hibernated room does not make for that purpose, so a failover costs no extra commits for
idle rooms. The price is that such a room can accumulate takeovers, and is then slower for 2 s after
the next one.

## Turns that never end

A turn timeout abandons the goroutine, and the host asks to be replaced. The last host does not,
because it could not hand over its rooms. Timeouts count ticks instead of elapsed time, so that a
stopped process does not blame the turn that was running.
