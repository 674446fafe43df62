# A controller did not pass on the number of a forced recovery

**Found by** a review, a model. It was reproduced with real controllers and agents in virtual time.

**Symptom.** A replica that had lost its position reported a recovery without its number. When another node supplied the number, no connected node received it.
Without it, gateways and hosts do not treat the shard as fenced, and the next recovery can repeat the prefix of the epochs.

**Cause.** The controller detected news by the length of its list, which a raised number does not change.

**Fix.** It compares the content, both when it merges and for each session.

**Cost.** None.

**Test.** `TestRaisedNumberOfAKnownRecoveryReachesEveryNode`.
