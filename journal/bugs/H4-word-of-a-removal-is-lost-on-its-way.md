# Word of a removal counts as left, though its check-in never arrived

State: fixed

**Found by** running the simulator's scenarios with datagrams, where a device that has just gone offline still sends. It needs none: a connection that breaks at that moment does the same.

**How it showed.** A device that had been told of its suspension, and was then removed, went on saying that it was suspended. Its remover never left the word in that mailbox again.

**Cause.** Word of a removal takes the place of an earlier reply, or of word from before a roll, under the same part ID. The device noted that as done when it made the check-in.
If that was lost, the mailbox still listed the ID, with the old contents.

**Fix.** Word that replaces a part counts as left only when its check-in has been answered.

**Test.** The scenario `word-of-a-removal-is-lost-on-its-way`, on TCP alone, failed before.
