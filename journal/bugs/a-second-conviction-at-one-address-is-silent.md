# A new mailbox at a convicted one's address is convicted with no alarm

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A mailbox is convicted, and the alarm is acknowledged. It is installed anew, with a new key at the same address, and hides edits again. `status` exits 0, and `forks export` gives the proof against the old key.

**Cause,** by a reading. `Finding.Name` names a server by its address, and `List.Report` drops any repeat of a `ServerFault`.

**Fix.** None was tried. One idea: put the key in the finding's name.

**Test.** `TestASecondConvictionAtOneAddressRaisesAnAlarm`, expected to fail.
