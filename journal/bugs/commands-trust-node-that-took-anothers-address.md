# `erase` succeeded while a store was down, if another store had its address

**Found by** an independent tester of storage, a model, on real processes.

**Symptom.** `erase` exited 0 and named the stopped store, whose log still had the value. In tests, the wrong node also confirmed a restore's fence and answered a backup's read.

**Cause.** The commands dialed addresses and named no node, as [hosts once did](hosts-keep-link-to-store-that-took-anothers-address.md).

**Fix.** Every link of `internal/store/backup` names the ID of its store or host. A cached link is replaced when its address belongs to another ID.
The other commands connect only to controllers.

**Cost.** None.

**Tests.** `address_test.go` in `internal/store/backup`.
