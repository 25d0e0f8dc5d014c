# An edit is 2 to 4 s late if the relays fall silent while a peer's letter is on its way

State: fixed

**Found by** a model, which asked why the scenario `silent-relay` passes only by its seed.

**How it showed.** Every relay in use fell silent, a device pushed an edit, and a letter that its peer had sent just before then arrived. The edit took 2.4 s, where it takes 0.14 s with no such letter.

**Cause.** Three things took that letter for the answer. It ended the wait. It counted as the acknowledgement that makes a repeat by mailbox needless. And the age of the statement that it echoed, 15 s, was taken for the time that the peer needs to answer.

**Fix.** Only an echo of the pushed statement does any of those.

**What failed.** Mending the first alone, or the first two, left the test as it was.

**Test.** The scenario `greeting-crosses-a-lost-edit`: every seed failed before, and none of 40 does now.

**Cost.** In a crowd, where acknowledgements are late, a peer may be called a wait sooner, and an edit repeated by mailbox once.
