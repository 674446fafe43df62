# Comparing roomd with its peers

Figures from different days cannot be compared, so `bench/peers` runs every system alternately under one generator.

**One checker.** A peer has no versions or snapshots, so an edit's position on its socket serves as its version. A
worker that dropped one message was reported as a version conflict. For about 200 edits, `strace` counted 213 syncs
under Centrifugo, 180 under centrifuge, 639 under NATS, 228 under workerd and 513 under roomd. The adapter answers the
final get itself. If a peer is seconds behind, that shows as a `stale-read`, which is the adapter's and not the peer's.

**First run** (one round, 4 s steps, an earlier build). Small rooms: roomd 18,300, Centrifugo 11,800, centrifuge 26,800,
NATS 12,000, workerd 3,100. Large room: 556, 32, 110, 23 and under 2. With 8 s steps on another machine, centrifuge
reached 15,300. Whether the longer steps or the machine caused that is unknown.

**Two searches at once.** The large room ran on other cores beside the small rooms. In two pairs, roomd's p99 at
35,000 edits/s was 112 and 84 ms alone, and 104 and 92 ms beside it. Centrifugo's at 12,000 was 7.9 and 5.9, against
7.6 and 7.1. The effect on the large room was not measured.

**A wrong tuning.** A write delay of 45 ms gave centrifuge 145 edits/s instead of 110, at a p99 of 97 ms, so the final
run used 40 ms. That machine was slower, and the p99 was 110-145 ms at almost any low rate. Those searches ended at 0 and
3 edits/s, which says nothing about the library. 25 ms leaves a margin. Long searches also exhausted the time limit:
the small-room figures of the first round were lost, and the third round stopped early.

**The generator limited the large room** near 2.5 million deliveries/s, or 550 edits/s, with a third of its profile
under the room's mutex. Each loop now compares a socket's further updates of one read with those that the checker has
accepted, and takes the mutex once per read. A test shows that the results are identical. Servers that seemed to stop at
550 edits/s then delivered 1,500 at a p99 of 53 ms, and v0.1.0 passes 1,000 too. **That gain is the instrument's, not the product's.**
