# Tiptap reverses a text that begins like another user's

**Open.** **Found by** a model tester, in Chromium.

**Symptom.** With two carets on one line, Ada typed "Hello from Ada", and Bob began "Hello from Bob" 100 ms later. In 16 of 17 runs the result was "Hello from BobAda morf olleH".

**Cause.** It is in `@tiptap/y-tiptap`: two editors that exchange updates directly, without roomd or the example's code, turn "abc1" and "abc2" into "abc21cba".
The likely mechanism is that the binding finds an edit by comparing texts. It then records a letter that is typed before an equal one as following it, so both carets stay at one position.

**Change.** No fix was tried. The example's README and `docs/yjs.md` claimed that each user continues their own text, and now state the limit.

**Test.** `examples/tiptap/binding.test.js`: "without a server, two users who type the same letters at one position keep their texts", an expected failure.
