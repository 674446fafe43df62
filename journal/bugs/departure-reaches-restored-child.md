# After `RestoreFrom`, a departure could reach the clients of another child

**Found by.** A model tester, by reading.

**How it showed.** A restored child can get the prefix of one that it replaces. The departure of a socket of that one was then broadcast under this prefix.

**Cause.** A successor was recognized by an ID above the room's last at the close. A copy allocates its IDs earlier, while it stages.

**Fix.** The departure names the ID of the socket's own object.

**Tests.** `TestDepartureOfAReplacedChildDoesNotReachTheChildWithItsPrefix`.
