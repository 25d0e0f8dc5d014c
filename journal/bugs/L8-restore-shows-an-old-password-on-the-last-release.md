# A restore made a device on 49c67af show a replaced password

State: fixed

**Found by** a model tester (the fixes to the record commands): `restore-shows-old-password-on-49c67af`. No release had it.

**How it showed.** A phone on 49c67af changed a password while an upgraded laptop deleted and restored the record. With equal heads, the laptop showed the new password and the phone the old one, in a conflict.

**Cause.** A restore wrote each value again, as a spare. That release takes a spare for an ordinary value, and it had the higher clock. This was known, and wrongly booked as a cost.

**Fix.** Spares were [taken out](L8-emptied-trash-wipes-a-restored-record.md), and a restore repeats no value.

**Test.** `TestRestoringRepeatsNoValue`, which failed with spares.

**Cost.** The bug that spares had fixed is open again.
