# `fetch` and other globals of scripts differed from their standards

**Found by.** A model tester, on real processes.

**Symptom.** After a 301, a PUT became a GET that returned 200. A path with `|` and `%2F` named another resource. A response stayed compressed if the caller set `accept-encoding`, and concurrent reads reordered it. `URLSearchParams`, `Headers`, `AbortSignal`, `structuredClone`, `TextDecoder` and `console` differed from Node in 11 cases. A task could wait forever for a promise that an earlier one had left in its runtime.

**Cause.** `fetch` had the rules of Go's `http.Client`. The others implemented only the common cases.

**Fix.** `fetch` uses the transport directly, and follows redirects by the standard. Decoding and base64 use golang.org/x/text. A runtime with unfinished operations is not reused. The other classes were corrected in place. A library such as core-js was not tried: every runtime, and so every concurrent task, would load it.

**Test.** `TestGlobalsMatchNode` runs one list of cases in a task and in Node. Also `TestUnfinishedWorkOfATaskDoesNotBlockTheNext`.
