# Pairing a folder again drops its removal of a thief, and hands him the new passwords

State: fixed

**Found by** a model tester (the guards): `rejoin-gives-thief-the-new-passwords`.

**How it shows.** The laptop removes a stolen phone and changes a password. The thief removes the laptop, and that reaches the NAS first. The laptop's alarm says to pair it again, and the owner does, from the NAS.
The phone is then still paired, and can read the new password among the held values. Neither side mentions the dropped removal. `devices remove phone --paper` on the laptop does work.

**Cause.** `handOver` in `internal/replica/handover.go` drops the folder's removals, and writes its later edits anew under the vault's key, which the phone has.

**Fix.** The folder's request lists its removals. If one that the sponsor lacks would shut out a paired device, or a machine that such a device has paired, the sponsor refuses before anything is written, and both sides say what to run.
`join --drop-removals` is for an owner who holds that device. If a third device or the paper key has removed the folder, the owner has already taken it for the stolen one: `invite` then names the devices before it asks, and does not refuse.

**Not chosen.** Repeating the folder's removals would let a phone that comes back from a thief remove the owner's devices. Holding back its later edits would leave the thief paired, to read the next password.
The two cases are mirror images, so only the owner can tell them apart.

**Tests.** `dropped_removal.txt`, `TestAFolderIsNotPairedAgainBesideTheMachineOfAThiefThatItRemoved`, `TestAStolenFolderIsPairedAgainWithoutItsRemovals`.

**Changed tests.** `rejoin-drops-removal.txt` is gone: the simulator has no pairing handshake, and its `rejoin` stands for an owner who has agreed. The transcript has the same steps, and requires the refusal.

**Cost.** Up to 11 kB in the request. Both sides need this release: an earlier sponsor ignores the list.
