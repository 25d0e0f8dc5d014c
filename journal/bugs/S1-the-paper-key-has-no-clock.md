# A removal with the paper key ignored the remover's measured lead

State: fixed

**Found by** a model tester (the fixes to clocks and `sync`): `paper-removal-ignores-the-measured-lead`.

**How it showed.** The laptop's clock is two hours ahead, as the NAS has measured. It removes a phone with `--paper`. The thief's edit and purge reach the NAS half an hour later, ahead of the removal, and applied everywhere.

**Cause.** [The lead](S1-a-fast-remover-applies-a-thiefs-edits.md) was looked up by the removal's signer. The paper key is no peer, and nothing said whose clock it had used.

**Fix.** A removal by the paper key names the device on which it was signed, in field `4`, and that device's lead is taken. In a removal by anyone else the field means nothing.

**Not taken.** The greatest lead of any peer. It needs no field, but one fast tablet would then have synced edits held.

**Test.** `TestAMeasuredLeadIsTakenOffEveryKindOfRemoval` failed before.

**Cost.** About 20 bytes in such a removal. By a reading, 49c67af looks at that field only in an approval.
