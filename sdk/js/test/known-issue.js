// The counterpart of the Go package internal/lab/knownissue.
import assert from "node:assert/strict";

/** Returns a test function that passes only if `runTest` fails with a message that matches `pattern`. */
export const expectFailure = (pattern, runTest) => (t) =>
  assert.rejects(async () => runTest(t), pattern, "if the bug is fixed, remove expectFailure and its known-issues entry");
