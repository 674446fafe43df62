# A key for encryption verified tokens

**Found by.** An independent tester of the clients, a model, on real processes.

**Symptom.** A token was accepted although the key set restricted its key to `key_ops: ["encrypt"]`.

**Cause.** A key set can restrict a key in two fields, and only `use` was read.

**Fix.** A key with `key_ops` must list `verify` or `sign`.

**Cost.** None.

**Test.** `TestKeyVerifiesOnlyIfItsOperationsAllowThat`.
