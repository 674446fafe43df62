# Valid scripts and packages were refused

**Found by.** A model tester, on real processes.

**Symptom.** A hashbang, a top-level `await`, and a package whose `browser` field is a map each failed `roomd bundle`.

**Cause.** The bundle was CommonJS, wrapped in a function, and built for esbuild's neutral platform.

**Fix.** It is an ES module for the browser platform. Bundles of release 0.6.0 are valid inputs.

**Test.** `TestEachKindOfModuleLoads`.
