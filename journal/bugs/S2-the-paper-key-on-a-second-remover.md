# The paper key left a thief's victim out, on a device that had removed him second

State: fixed

**Found by** a model tester (the fixes to removals). 49c67af has it too.

**How it showed.** The laptop removed the phone, the thief removed the NAS, and the tablet, having heard of that, removed the phone too. `devices remove phone --paper` on the tablet did not bring the NAS back.

**Cause.** The paper key always repeated the cut of this device's own removal, which listed the thief's act.

**Fix.** Another's removal goes first if it lists fewer of the target's removals, and its signer is paired and does not descend from the target.

**Not chosen.** The earliest time, or the smallest cut of any signer. A thief's own machine could sign either, and so bring back a device that the target had rightly removed.

**What is left.** If the first remover was paired through the stolen device, the command must be run on that remover. That is [open](S2-a-first-remover-that-the-stolen-device-paired.md).

**Test.** `TestThePaperKeyOnASecondRemoverBringsBackTheVictim`.

**Cost.** None.
