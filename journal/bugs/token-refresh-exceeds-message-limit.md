# A new token ended the socket of a type with a small message limit

**Found by.** A model tester, on real processes. The second symptom came from reading.

**Symptom.** With a `MaxMessageSize` of 512 bytes, the answer to the gateway's request for a token got 1009, which is final. Also, if a deploy changed the limit between a socket's upgrade and its accept, the socket kept the old one, although its welcome stated the new.

**Cause.** The decoder had one limit for all messages, which was fixed at the upgrade.

**Fix.** The limit is set when the room accepts the socket, from the value that the welcome states. The decoder of a socket that can refresh admits 16 KiB, and the type's limit applies to every other kind of message after decoding.

**Test.** `TestOnlyATokenMayExceedTheMessageLimitOfItsType`, `TestSocketGetsTheMessageLimitOfTheHostThatAcceptsIt`.
