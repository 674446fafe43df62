# A restarting gateway refused valid Hocuspocus tokens

**Found by.** An independent tester of the clients, a model, on real processes.

**Symptom.** While a gateway drained, before it had joined, or without a host, a provider got 4403 or 1008 `no token`, on which an editor stops for
good.

**Cause.** A permanent refusal needs a permanent cause. In those states the gateway searched no message, and reported the token that it had not looked
for as missing.

**Fix.** Such a socket gets 503, as does one whose room ID may be in a message.

**Cost.** A socket that really has no token is refused only on a later attempt.

**Test.** `TestSocketWhoseMessagesCannotBeSearchedIsRefusedTemporarily`.
