# All controllers exited on a simultaneous SIGTERM

**Found by** an independent tester, a model, in the area of upgrades.

## How it showed

Three controllers with `--safe-shutdown` got SIGTERM together, and all exited in 28 of 30 rounds, although the stores kept running.

## Cause

Each counted on a peer that was ready, but had promised nothing. The last one would also have exited when a short fault of the stores made it unready.

## Fix

Controllers use the rule of the stores, `StopState.CanStayFor`. A stopping controller announces that in its report, and waits until a ready peer lists
it in its own. The lower ID goes first. Without such a promise, it waits until every store with replicas has announced its stop. A controller that is
unready at the signal still exits at once.

## Cost

A stop takes one or two polls of 250 ms. Reports have a new trailing field. A ready controller of an earlier release counts without a promise, so that
upgrades and rollbacks proceed. If the stores were killed, the last controller needs a second signal, unless it was already unready.

## Test

`TestOneControllerStaysUntilAllStoresHaveAnnouncedTheirStop`.
