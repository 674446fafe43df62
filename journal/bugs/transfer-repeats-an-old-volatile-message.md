# Each transfer gave the room its last volatile message again

**Found by.** A model's review of the documented caveats.

**How it showed.** A handler got a message such as "typing" again at each deploy, however old it was.

**Cause.** A client cannot know whether a volatile message preceded the rebind, so it resends the last.

**Fix.** The old gateway knows, and puts a hash of that message and its position in the summary. The new gateway discards a first volatile message with that hash. Clients are unchanged. A session has four more bytes. A replay has no old gateway, so it still resends the message.

**Test.** `TestTransferRepeatsNoVolatileMessageThatTheRoomHasHandled`.
