# Left edits are missing, with the doubt `no-key`, after both devices are put back

State: open

**Found by** the harness of [restores on real programs](../a-slot-is-left-only-when-all-is-kept.md), in one run of 18.

**How it shows.** Two devices are each put back and run `renew --no-sync`, one of them twice. In the end five records that had been left are neither shown nor held on the first device. The second keeps the doubt `no-key` and exits 7, also after the paper key was used on the first.

**Cause.** Not traced. A guess is that the edits are on the second device, and that their key's grant was confirmed and then forgotten by both. That would be the limit of an author and a reader that are both put back. The paper key was not tried on the second device.

**What to do.** After a restore, sync, and take no new keys. Keep the folder that has the doubt.

**No test.**
