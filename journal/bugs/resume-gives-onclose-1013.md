# A resume gave `OnClose` 1013 instead of 1006

**Found by.** A reviewer, a model, by reading.

**How it showed.** A client lost its connection and resumed through another gateway before the room had learned of the loss. `OnClose` got 1013. That was the rule after a gateway's crash, for which the manual promises 1006.

**Cause.** The resume gave the old socket's client and `OnClose` the same status. The room cannot know whether that connection still exists.

**Fix.** `OnClose` always gets 1006 for a socket that a resume replaces, with the reason `session resumed on another socket`. Its client, if there is one, still gets 1013. A ping timeout is reported in the same way.

**Cost.** None.

**Tests.** `TestLostConnectionKeepsItsCloseCodeIfItsSessionResumesFirst` in the simulator, and `TestResumeClosesThePreviousClientWithARetryableCode`.
