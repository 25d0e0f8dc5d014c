# A new mailbox at a convicted one's address is convicted with no alarm

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A convicted mailbox was installed anew, with a new key at the same address, and hid edits again. `status` exited 0.

**Cause.** A finding names a server by its address, and a repeat of `server-fault` is dropped.

**Fix.** A proof is a repeat only if one against the same key is stored. A further key at one address gets a finding of its own, and stored ones keep their IDs.

**Test.** `TestASecondConvictionAtOneAddressRaisesAnAlarm`.

**Cost.** None.
