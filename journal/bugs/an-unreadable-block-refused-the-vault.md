# An unreadable block refused the vault

State: fixed

**Found by** a model tester.

**How it showed.** With one block of `vault.db` giving EIO, every command failed. With the same block zeroed, 44 of 60 records could be read.

**Cause.** A read error did not count as damage, and the carver gave up at the first.

**Fix.** A salvage reads such blocks of either file as zeros, up to 256. It asks for each again at the end, and changes nothing if one then answers, so a fault that passes costs no data.
Windows reports a bad sector by other errors, and a file system without hard links cannot keep the damaged file. Both still refuse the folder.

**Test.** `TestAnUnreadableBlockCostsWhatIsInItAndOnlyIfItStaysSo`, which failed before.

**Cost.** An opening that fails with EIO reads the whole file before it says so.
