# A synced password vanished if it was replaced, and its device then removed

State: fixed

**Found by** a model tester, on the real programs. 0.5.0 kept it in the history.

**How it showed.** The phone saves a password, which syncs to the NAS. The NAS sets another, or removes the field. The laptop, which has seen neither, removes the phone.
The phone's password was then in neither `history` nor `held`, and nothing warned.

**Cause.** `held` lists live writes, and `history` applied ones. This one is neither. That was rare until a removal's cut became exactly what its signer had.

**Fix.** `history` lists such a value in its place, marked `never accepted`, and `restore` brings it back. Snapshots kept it already, except in a record that had ever been purged or had its history purged.
They now keep it there too, if it descends from a change that was written after the purge. A move carries it as an old value under its writer's name, without the mark.
`undo` still passes over it, since a thief may have written it.

My first version lost the other, still held values of the same change in a move, since they shared one ticket. The property test of moves found that before it was committed.

**Later.** If the phone's edit had crossed a purge of that record, it still went with the purge. Purges now [go by name](../what-an-edit-has-seen.md): `TestAPurgeSparesAReplacedHeldValueThatItNeverSaw`.

**Tests.** `TestAValueThatWasReplacedWhileHeldIsListedUntilPurged`, `TestAValueThatWasReplacedWhileHeldCanBeRestored` and `TestAMoveKeepsBothHalvesOfAHeldEditThatWasPartlyReplaced`.
The first failed without the rule about purges. On the real programs, three cases of four lost the password before, and none does now.
