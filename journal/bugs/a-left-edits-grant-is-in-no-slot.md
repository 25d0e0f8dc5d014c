# After any removal, an older backup could not open a left edit

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Some device is removed after the backup. Then all are lost, one with a left edit. The recovered device warned `no-key`. The advised `recover --keep-others` ended the warning, and the value was gone.
The simulator found the same for a device that is put back to before the key, and reads its own slot.

**Cause.** A deposit has only what peers lack. Once they all have the new key, its grant is in no slot.

**Fix** (`sync/exchange/papergrant.go`). A deposit with edits has the paper key's share of the latest grant, as an item of a kind that 0.8.0 passes over.

**What failed on the way.** With whole Keys acts, the first save for an absent device cost 65 kB in place of 38. And the recovery that opened the edit began a sweep which found it again: see [the sweep](../every-device-sweeps.md).

**Tests.** The scenarios `a-deposit-has-the-paper-keys-grant` and `a-restored-device-finds-the-paper-keys-grant-in-its-slot` fail without the fix.

**Cost.** That first save takes 50 kB with two devices, and 141 in place of 131 with five.
