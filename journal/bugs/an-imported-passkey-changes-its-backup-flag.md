# A passkey from KeePassXC before 2.7.12 signed in with a changed backup flag

State: limit

**Found by** a model, in a study of public reports. By those, some sites refuse such a sign-in.

**Cause.** Those releases told sites that a passkey cannot be backed up, and stored no field for that. Keystead, like KeePassXC 2.7.12, reads a missing field as yes.

**Why it is a limit.** Other programs also leave the field out, and told sites yes. The two entries have the same fields, and only the site knows. Either default is refused by some sites, and neither gives anything away.
Keystead could refuse only by refusing every such passkey, most of which work.

**What is done.** `import` names each such record, and the field to set.

**Test.** `TestAPasskeyWithNoBackupFlagIsNamed`, which failed before.

**Second reading.** A model that wrote none of this finds that it is a limit. The file is another program's, and lacks the fact. The key is kept, the record is named, and a wrong guess costs one refused sign-in.
