# An edition of the server list was not passed on between devices that took turns

State: fixed

**Found by** a model tester (the clients), and repeated with the real programs.

**How it showed.** One device had fetched a new edition, and the publisher was then out of reach. With no edits, six turns of `sync` by mailbox left the other on the old edition.

**Cause.** A device asks for a peer's edition in its next letter, but wanting one was no reason to write. The request waited for an edit, or for the slot to be rewritten when it was an hour old.

**A wrong guess.** A first test passed, since it let five hours go by and so had every slot rewritten.

**Fix.** A device that comes to want the edition of a peer that is not here writes its slot.

**Test.** `TestAnEditionIsPassedOnBetweenProcessesThatTakeTurns`. With the real programs the edition arrived in the lagging device's second `sync`, also while locked and among three devices.

**Cost.** One write to each mailbox for each start of the program, while an edition is awaited.
