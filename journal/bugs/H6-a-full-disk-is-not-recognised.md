# A full disk was not recognised on Windows, nor a full quota anywhere but in the mailbox

State: fixed

**Found by** a model's reading of the libraries.

**How it shows.** A mailbox under Wine exited where it should refuse deposits. An app got no `no-space`, and the command no hint.

**Cause.** Four places each tested for `ENOSPC`, which Windows never gives.

**Fix.** All use `wholefile.NoSpace`. The Windows errors are compiled, and were not run again.

**Test.** `TestAFullQuotaIsAFullDisk`, `TestAFullQuotaCrossesTheSocketAsAFullDisk`.
