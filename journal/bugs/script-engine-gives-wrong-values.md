# A script stored truncated bytes, and computed wrong integers and local times

**Found by.** A model tester, on real processes.

**Symptom.** A view of a buffer that had grown was stored with its first length. `BigInt.asUintN(64, -1n)` was -1. `-5n < Number.MIN_SAFE_INTEGER` is true. In Los Angeles, `new Date(2027, 2, 14, 9)` was 10:00.

**Cause.** All four are in the engine, modernc.org/libquickjs 0.14.0, which is its newest version. `JS_GetTypedArrayBuffer` returns the initial length. `asUintN` omits a zero limb. The comparison ignores the sign if the exponents differ. A local time's offset is looked up as if it were UTC.

**Fix.** The binding reads the view's current length, and the prelude replaces `asUintN`. Scripts run in UTC, which also keeps a room's results equal on all hosts. Correcting the offset instead would have meant replacing `Date`, its parser and seven setters.

**The comparison is not fixed.** An operator has no hook, and the faulty function is private. What remains is a fork of the generated engine, with one file of several MB per platform, or rewriting every `<` of a script into a call.

**Test.** `TestViewOfAResizedBufferIsStoredWhole`, `TestGlobalsMatchNode`, `TestLocalTimeIsUTCInAnyZone`. `TestNegativeBigIntComparesWithANumber` is an expected failure.
