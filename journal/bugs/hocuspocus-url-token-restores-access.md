# A demotion or a logout of a Hocuspocus provider had no effect

**Found by** a review of the manual's caveats (a model), and shown by a model tester on real processes.

**Symptom.** With an editor's token in the URL, a viewer's provider was an editor after each reconnect. After a logout, a provider that presented an empty token kept editing.

**Cause.** The gateway verified a handshake's token only if the URL had none, and took an empty token for no change.

**Fix.** The provider's last token decides. An empty one after its own is refused. Where the URL has the document's name, the room has already opened the socket,
and gets the new claims before the token message. A host of 0.6.0 would close that socket, so this case begins with stored format 7.

**Limit.** A provider that sends no token of its own [has that of the URL](../hocuspocus-handshakes.md#what-no-server-can-do).

**Tests.** `TestProviderTokenReplacesThatOfTheURLAndReachesNoHandler`, `TestInvalidProviderTokenIsRefusedDespiteAValidURL`,
`TestEmptyTokenEndsTheAccessOfAProviderThatHadOne`, `TestTokenOfTheHandshakeReplacesThatOfTheURL`.
