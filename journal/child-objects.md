# Children share their root's key space and turn

## Problem

A whiteboard owns a chat log and embedded documents. They must load and leave memory separately, never run
under another host or epoch than the root, and be deletable while frames for them are in flight.

## What other systems taught

Facets in Durable Objects have no ownership record: they run wherever their root does. That is the part
worth taking, because co-ownership then needs no protocol. Three properties were not taken. Each facet has
its own database, so a parent and a child share no transaction, whereas every whiteboard edit to a child also
increments the root's version. Facets have no alarms. And `get` creates, so a stale event can recreate a
deleted child.

## Options for the keys

Compared by reasoning; only the last was built.

| Prefix of a child | Recursive delete | Stale reference |
|---|---|---|
| its path of names | one range | reaches a successor with the same name; keys grow by up to 2 KiB |
| a flat ID | one range per descendant, so a large subtree exceeds a turn | finds nothing |
| its path of IDs, never reused | one range | finds nothing |

Sockets, alarms and tasks store that prefix. Only `EnsureChild` creates a child, and events never do. The
root has a fixed prefix, so tasks also record its ID. A deletion leaves the subtree's timers behind, since
finding them would need the scan that the layout avoids; each costs one empty turn when it is due.

Creating and deleting a child took 8.6 µs beside 100 siblings and 7.9 µs beside 10,000. A whiteboard put took
3.7 µs on the root and 4.7 µs at depth 8 (one run each, before the work in
[whiteboard-encoding.md](whiteboard-encoding.md)).

## API decisions

- Child types are listed once, on the root, and named by string. A document that nests documents would
  otherwise be a package variable that refers to itself, which Go rejects as an initialization cycle.
- A call between objects is a Go method call, because both are in one turn.
- A socket for a child needs the consent of every ancestor, and the default refuses. Otherwise any child
  would be reachable without the checks in the root's `OnOpen`.
- A failed turn discards every instance of the room. Any of them may have been called and changed.
- An error from `New` or `Migrate` fails the turn even if the caller ignores it, because half a migration
  would otherwise commit under the new schema.

`FuzzEffectsDoNotDependOnMemory` runs handlers that create, abort and delete random objects and close random
sockets, once undisturbed and once with memory discarded at random. About 9,700 executions found no
difference in output, no unmatched open and no key left after the room's deletion.
