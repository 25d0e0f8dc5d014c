# S2. The paper key removes a thief's victim, if his clock was ahead

State: fixed

**Found by** a model tester (the last fixes to undo, joining and removals), in `paper-key-removes-the-thiefs-victim`.

**How it shows.** A removed thief, his clock an hour ahead, removes the NAS. `devices remove phone --paper` on a device that lacks the owner's removal has the paper key remove the NAS too, so it must be paired again.
49c67af also leaves the NAS removed, with any clock.

**Cause.** A thief can remove a copy of his own with a date that is yet to come, and go on writing there until that date. So a removal now also removes every device that its target removed in that way. Nothing tells such a copy from an honest device.

**Fix.** That second removal names the removals that it repeats (field `57`), and is void once they all are. So it still gives the thief's copy a true date, and keeps out nobody whom the paper key brings back.
The plain `devices remove` had the same fault, and has the same fix. A repeat is not announced, [unless it removes somebody new](S2-a-removal-passes-for-a-repeat.md).

**Wrong guess.** A repeat at first counted like any removal when others were weighed. Repeating the thief's removal of the owner's laptop then discredited the laptop's removal of the thief, and his late edit applied.
`removed-again-after-the-remover` showed that while repeats were [more common](W5-slow-remover-holds-a-synced-edit.md); a thief with his clock ahead could have done it before.

**Test.** `TestThePaperKeyBringsBackTheVictimOfAPostdatedRemoval`.

**Cost.** One act for each device repeated. 49c67af takes a repeat for a removal, so it goes on listing the victim as removed until it is upgraded.
