# An edit of the configuration file broke isolated rooms

**Found by.** An independent tester of upgrades, a model, on real processes.

**Symptom.** After an unknown key was added to the file of a running host, no child process could start.

**Cause.** Each child read the file again. It must have the settings of its host.

**Fix.** The host passes the content that it read to its monitor and its isolated rooms, in their environment.

**Cost.** The same user can read that content in `/proc/PID/environ`.

**Test.** `TestIsolatedRoomIgnoresLaterEditsOfTheConfigFile`.
