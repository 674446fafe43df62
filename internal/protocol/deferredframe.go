package protocol

// DeferredFrameTag marks a socket of which the room has stored a frame, and may still refuse it as late as in the turn
// of the socket's close event. The gateway therefore answers the client's Close frame only once that turn has committed.
const DeferredFrameTag = "yjs:deferred"
