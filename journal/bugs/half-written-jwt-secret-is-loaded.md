# A half-written JWT secret was loaded

**Found by.** A review of rotation; an independent tester, a model, then showed it on real processes.

**Symptom.** A writer that rewrote the secret in place stalled after 40 of 64 bytes. The gateway loaded them, and closed valid clients with 1008.

**Cause.** A secret has no end marker, so any 32 bytes that two polls return counted as complete.

**First fix.** A reload refuses a new secret with which a loaded one starts. The start of a secret that was never loaded, and a bundle that ends between
two certificates, are byte for byte files that an operator may install on purpose, so they still loaded. Open links also outlived their authority.

**Second fix.** The content cannot say whether it is complete, but the kernel knows whether its writer has closed it. [Rotation](../rotation.md#files-that-are-still-being-written)
has the options, and how [links are verified again](../rotation.md#open-links).

**Limits.** A secret cannot be replaced by its own prefix without a restart. A writer that dies leaves the same file and the same events as one that has finished.

**Third fix.** A node that may not lease the file, because another user owns it, missed a writer that began before the node watched its directory, or whose events overflowed the queue.
It now knows when it lacks those events, and then waits for a close, a rename, or a minute without a change. The earlier objection was that each update of a Kubernetes volume is a new directory.
But that one has a new path, behind a link that is renamed into place, so only a directory that is created again under its own path causes the wait. A complete file there loads a minute later than before, and `status` names it meanwhile.
At first the wait also applied to a directory that was renamed into place, and to a link that returned to an earlier path. The node now watches the parent for renames, and remembers where each path last led.

**Why the wait must end.** Take two runs, in which root creates a directory and writes 40 bytes to a file in it before the node looks. In the first, the writer has closed the file, which is a complete secret.
In the second, it has stalled. Content, size and times are equal, and no event follows in either. An unprivileged process has no other way to ask for writers: a lease needs the owner, `/proc/PID/fd` the
writer's user, fanotify for a whole file system `CAP_SYS_ADMIN`, and the `ETXTBSY` of `execve` an executable file. A node that loads the first file after any finite time thus also loads the second, if its writer stalls for longer. These options were reasoned, not built:

| Option | Verdict |
|---|---|
| Never load a file without a history | The first run then keeps its old secret, which may have leaked, until an operator acts. That is worse than the second run, whose prefix has at least 32 secret bytes and is replaced when the writer ends. |
| Watch the parent, and the new directory as soon as it appears | It narrows the window, but `mkdir` and `open` can both precede the watch. |

**Fourth fix.** A writer that died, or that stalled beyond that minute, still left its prefix in use. The manual's secrets do have an end marker: their final line break.
If every secret in use has one, a secret that was written in place now needs one too. A file that is renamed into place, or that Kubernetes mounts, is exempt.

Requiring the line break of every secret would also cover a node that starts with such a file. But each gateway whose secret comes from `kubectl create secret --from-literal` would then fail to start after the upgrade.
Without a marker or a history, a prefix of 32 bytes is byte for byte a valid secret, so no rule can refuse only that.

**Tests.** `TestSecretOfAWriterThatDiesIsNotLoaded`, `TestTruncatedSecretIsNotReloaded`, `TestHalfWrittenNewSecretIsNotLoaded`, `TestHalfWrittenAuthorityBundleIsNotLoaded`, `internal/env/filewatch/writers_linux_test.go`,
`TestLinkIsVerifiedAgainWhenCredentialsChange` and `TestLinksCloseWhenTheirAuthorityIsRemoved`.
