# S2. The paper key removes a thief's victim, if his clock was ahead

State: open

**Found by** a model tester (the last fixes to undo, joining and removals), in `paper-key-removes-the-thiefs-victim`.

**How it shows.** A removed thief, his clock an hour ahead, removes the NAS. `devices remove phone --paper` on a device that lacks the owner's removal has the paper key remove the NAS too, so it must be paired again.
49c67af also leaves the NAS removed, with any clock.

**Cause.** A thief can remove a copy of his own with a date that is yet to come, and go on writing there until that date. So a removal now also removes every device that its target removed in that way. Nothing tells such a copy from an honest device.

**Tried.** Nothing. Taking the rule out would let the thief's edits apply, which is worse. The command could at least name those devices and ask.

**Test.** `TestThePaperKeyBringsBackTheVictimOfAPostdatedRemoval`.
