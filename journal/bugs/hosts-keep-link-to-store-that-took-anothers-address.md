# Hosts kept a link to the store that took another's address

**Found by.** An independent tester of storage, a model, on real processes.

**Symptom.** A new store started at the address of a stopped one, which later returned elsewhere. Writes to the shards that the returned store led
failed from then on, while `status` showed no problem.

**Cause.** An address does not identify a node. Links to hosts name the expected incarnation, but a store may restart without a controller, so links
to stores named nothing. The wrong store answered every query promptly, and the link was never replaced.

**Fix.** `Endpoint.DialNode` names the node's ID in the handshake. The listener refuses another ID before it handles a message, and the dialer checks
the answer too, because an older listener ignores the field. The store client, replication and snapshot transfers use it. The store client also
redials when a view changes a store's address. Controllers are configured by address and are interchangeable, so links to them name no ID.

**Cost.** One trailing field in `Hello`.

**Test.** `TestStoreIsReachedAfterAnotherTookItsAddress`, `TestRefusedLinkDeliversNothingAndNamesCause`.
