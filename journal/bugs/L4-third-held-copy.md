# A value stays held if only the third revision that carries it comes to apply

State: fixed

**Found by** a reading. No seed and no run of the programs has shown it.

**How it shows.** Three held revisions carry one change, a checkpoint is written, and then only the last of the three comes to apply. The value stays held. Reads warn, and `held accept` applies it.

**Cause.** A snapshot's entry has room for two sources.

**What was considered.** 49c67af refuses an entry with an unknown mark, an ID listed twice, and an unknown piece, so a third source needs a new version of the snapshot, which devices on that release cannot read.
Keeping a better pair cannot work, since nothing says which revision will be lifted.

A third source could ride in an entry of its own, all dead, which 49c67af would read and drop. But the two releases would then lift different changes from one snapshot, and that one would raise `disputed` against the next checkpoint.
A false alarm is worse than a value that stays held with a warning. The same holds for any fix that applies more than 49c67af does.

**What was tried.** That was built: each further source rode in a dead entry whose parent is the change. The test then passed. The code of 49c67af read the same snapshot without complaint,
but showed the old password where the new code showed the new one, and their applied digests differed, which is what raises `disputed`. It was taken out.
What could work is for a device to accept the value by itself when it reads such an entry. That was not tried: it would sign, as its own, a held value on a snapshot's word.

**Holding the checkpoint back** would change no format: with no snapshot, no source is dropped. It was not built. The three revisions stay held until the owner acts, and until then no purge in the vault would be erased.
A thief could bring that about by pairing his folder again twice. A checkpoint by 49c67af would drop the third source all the same.

**Fix.** Earlier releases no longer read new checkpoints, so the objection is gone. An entry has a new mark, 32, and then lists all its sources. One with up to two has the same bytes as before.

**Test.** `TestAChangeAppliesOnceAnyOfItsHeldRevisionsDoes` lifts each of five, over two checkpoints. It replaces a test with three that was expected to fail.
