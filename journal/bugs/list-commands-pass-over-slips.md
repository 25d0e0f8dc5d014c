# `list convict` and `list sign` passed over slips in silence

State: fixed

**Found by** a model tester.

**How it showed.** `convict` read only the first proof of a file, and exited 0. `sign` with the wrong key changed the publisher.

**Cause.** `convict` decoded one PEM block, and `sign` reads a draft, which has no publisher.

**Fix.** Every proof in a file is checked and counted. `sign` says when the file was signed by another key; a publisher who has lost the key must still be able to do that.

**Test.** `TestOnlyAProofRemovesAMailbox`, `list.txtar`.

**Cost.** None. A list that was changed since it was signed names no publisher, so a wrong key goes unnoticed there.
