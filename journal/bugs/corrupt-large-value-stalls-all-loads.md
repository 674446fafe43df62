# One flipped bit in a large value stalled all loads of its store

**Found by** a model tester of the replicas, on real processes.

**How it showed.** A bit flipped in a block with a value of 1 MB. The store kept leading for 17 s, the loads of that block took all its slots, and sockets of other rooms closed with 1013.

**Cause.** At a checksum mismatch, Pebble searches for the flipped bit, with up to 327,680 checksums of the whole block. The store avoided only the repetitions of that search, and assumed that the first takes a second.

**Fix.** The file system wrapper verifies each block of 1 KiB or more before Pebble does. That replaces the table of known corrupt blocks, and the parsing of Pebble's error text.
By Pebble's source, only the copy of an external table reads several blocks at once, and the store has none.

**Cost.** Each block that is read from a file gets a second CRC-32C. That takes 1.3 µs for a block of 32 KiB. Cached blocks and commits are unaffected.

**Test.** `TestCorruptBlockFailsBeforePebbleSearchesIt`.
