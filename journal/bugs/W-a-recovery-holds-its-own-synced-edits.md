# A recovery on a disk that was put back held its own synced edits

State: fixed

**Found by** a model tester's load on the real programs, three times: with 4, 16 and 1,222 edits.

**How it showed.** A whole disk was put back, and the owner ran `recover --keep-others` with peers in reach. The folder's edits since the copy were held on every device, with a warning, and devices that it had paired were suspended.

**Cause.** The old keys were removed with a cut of what the disk had. Unlike `renew`, the command did not sync first.

**Fix.** A recovery that removes nobody else syncs first, says what that brought, and warns if nobody answered. [The options](../exact-cuts.md#recoveries) say why the other forms do not.

**Test.** `recover_syncs_first.txt`, which failed without the round. It also checks that `--keep` lets in nothing from a device that it leaves out.
