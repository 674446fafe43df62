# Some invalid arguments hung, panicked or exited 1

**Found by.** An independent tester of upgrades and rotation, a model, on real processes.

**Symptom.** `rebalance-gateways --close-rate 0` never ended, and `rollout start --percent NaN` panicked. `--percent 200`, `init --stores 0` and two
exclusive flags exited 1. A `rollout` section made the configuration file invalid for every command.

**Cause.** An invalid argument must exit 2 before the command acts. These were checked by nobody, only by the controller, or by Cobra after the
settings counted as valid. Sections knew no subcommands.

**Fix.** The requests have a `Validate` method that the command and the controller share. Flag groups are checked with the settings, and a section
applies to its command's subcommands.

**Cost.** None.

**Test.** `TestInvalidArgumentsAreUsageErrorsWithoutACluster`, `TestSectionOfACommandAppliesToItsSubcommands`.
