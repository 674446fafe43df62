# A root's broadcasts reached the providers of its Yjs children

**Found by** a review of the manual's caveats (a model).

**Symptom.** A provider got the root's frames and presence, and threw an exception on them.

**Cause.** What an object sends without a tag goes to the sockets of all its descendants.

**Fix.** The gateway's tags of such a socket omit its ancestors' scopes, and include `protocol.TaggedOnlyTag`, with which untagged output passes it by. Nothing more is stored.
Tagging the root's sockets instead was rejected, because each would pay for that, and the open ones would lack the tag. A gateway of 0.6.0 ignores the tag.

**Test.** `TestBroadcastsAndPresenceOfAncestorsReachNoProvider`.
