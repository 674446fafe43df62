# A nil pointer returned as an error crashed the host

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** A handler returned a nil pointer whose type has an `Unwrap` method, and the host died of the dereference.

**Cause.** Application code must run only under a `recover`. The methods of its errors are such code, and the runtime called them after the protected
part of the turn.

**Fix.** `replaceFaultyError` walks the whole error once under a `recover`, and substitutes the panic, whose stack names the faulty method. A wrapper
that recovers in each call was rejected, because `roomtest.TakeFailures` would no longer return the handler's own error.

**Cost.** Two walks of the error of each failed turn.

**Test.** `TestNilPointerAsAnErrorFailsOnlyItsTurn`.
