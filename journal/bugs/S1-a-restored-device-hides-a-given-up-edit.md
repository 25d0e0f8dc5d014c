# A restored device with no peer does not show an edit that it has taken back

State: fixed

**Found by** the simulator (default seed 61163), as `lost-edit`. The real programs have not been tried.

**How it showed.** A locked device [erases too early](S1-after-erasing-too-early.md), so the vault gives up one of its edits. The vault is recovered from that device's backup onto N, which stays off for 40 days, while its only peer is renewed.
N's disk is then put back to an earlier copy. N takes the edit back from its attic and stores it, but does not show it. It warns that it is restored, and refuses `renew`.

**Cause,** by a reading of the trace. A given-up edit [returns only through a new checkpoint](../given-up-edits.md), and a restored device signs none until a peer has refilled it.
N's only peer no longer reads letters to its old identity, so none does. The edit is not lost: the script passes if N's folder is paired again, and without the restore.

**Fix.** While it is restored, a device merges the given-up edits that it has into its own records (`showGivenUp`). It still signs no checkpoint, which could fork its chain.
Its records may then differ from a peer's under one head, which was the reason not to. But a restored device is current with nobody and warns of that, and the edits are merged as the coming checkpoint will have them.

**Test.** The scenario `restored-device-keeps-a-given-up-edit`, which failed 5 of 10 seeds.

**Changed tests.** `same-records` passes over a restored device whose checkpoints omit edits. `replay` and `lost-edit` still apply to it.

**Cost.** Such a device merges its records anew after each edit. If its checkpoint must wait once it is refilled, as for open holes, the edit is out of sight again for that time, and counts as local-only.
