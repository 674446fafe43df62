# A starting node reported the build that replaced its executable

**Found by.** An independent tester of the known bugs, a model, on real processes.

**Symptom.** A host whose file was replaced during its `main` ran old code under the new build's ID. A canary of that build then joined as a regular
host.

**Cause.** The ID must be that of the running code, but it was a hash of whatever file the path named.

**Fix.** The hash reads `/proc/self/exe`, from which child processes already start. macOS has no such file, and still uses the path.

**Cost.** None.

**Test.** `TestBuildIDIsThatOfTheRunningExecutable`.
