# Concurrent edits on the whiteboard page

## Problem

The page sent every change as a `put` of the whole entry. A drag or a queued tick therefore restored old text, two
typists overwrote each other, and each remote edit assigned `input.value`, which moves the caret and cancels an IME
composition. `examples/whiteboard/editing.test.js` reproduces each fault in Chromium, with a proxy that withholds
output or interrupts the connection.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Result |
|---|---|
| One entry per field | Fixes drags and ticks, but not typing. A late edit leaves orphans of a deleted entry. |
| Operational transformation in the room | Needs a history as long as the longest outage, and the transform in both Go and JavaScript. |
| A CRDT's operations as entries | Storage grows with every keystroke, and programs can no longer read `text`. |
| Conditional write, three-way merge by diff | A diff guesses identity. If both users replace one word, it matches letters of the new word with the old one, which the other user deleted, so letters are lost. Repeated letters misplace the caret. |
| Conditional write, merge by character ID | Chosen. |

The room gains one generic operation, `merge` with `expected`, and knows nothing of text. It serializes the writes, so
the IDs need no ordering rule. Only [undo](bugs/whiteboard-page-loses-or-doubles-text.md) needs tombstones. The merge is idempotent: after a lost acknowledgment, the snapshot
shows which IDs arrived. The caret is anchored to an ID. Entries without IDs use indexes, so old boards need no migration.

## Costs

- An edit carries the text twice, hence the limit of 50,000 characters. Larger documents need incremental updates.
- A write that loses a race is repeated, so a distant page can wait for a near typist's pause. Its text is kept meanwhile.
- Remote edits to a text are not shown while a composition is open in it.
