# A host refused a bundle of 0.6.0 in a package of ES modules

**Found by.** A model tester, on real processes, before the release.

**Symptom.** An upgraded host exited with `'module' is not defined`, if a `package.json` above its bundle had the type `module`.

**Cause.** esbuild took the bundle, which is in CommonJS, for an ES module. In 0.6.0 the loader had defined `module` for every script.

**Fix.** An entry point that assigns `module.exports` is resolved without its `package.json`.

**Test.** `TestEachKindOfModuleLoads`.
