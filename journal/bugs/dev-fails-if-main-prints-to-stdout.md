# `dev` did not start a program that writes to standard output

**Found by.** An independent tester of [the check of the cluster ID](stale-cluster-json-selects-another-dev-cluster.md), a model, on real processes.
It was a regression of that fix, and in no release.

**Symptom.** With `fmt.Println` before `roomd.Main`, `dev` exited with `parse the output of init`.

**Cause.** `dev` read the cluster's ID from the output of `init --json`, which the application's `main` shares.

**Fix.** `dev` asks the controllers for the ID.

**Test.** `TestDevStartsAProgramThatWritesToStandardOutput`.
