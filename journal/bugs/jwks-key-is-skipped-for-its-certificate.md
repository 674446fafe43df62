# A valid key of a key set was skipped because of optional fields

**Found by.** A model tester, on real processes. The second symptom came from reading.

**Symptom.** Tokens got 503 if their key had an `x5t` in hexadecimal, or a certificate with a negative serial number, as some issuers publish. So did a token with a `kid` whose key had none.

**Cause.** The library validates a key's certificate fields, although the gateway verifies no chain. RFC 7517 makes `kid` optional, but the gateway required it to be equal.

**Fix.** The gateway clears those fields before it parses a key, and tries a key without `kid` for every token.

**Test.** `TestOptionalFieldsDoNotMakeAKeyUnusable`.
