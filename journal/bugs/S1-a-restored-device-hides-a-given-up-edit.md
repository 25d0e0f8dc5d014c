# A restored device with no peer does not show an edit that it has taken back

State: open

**Found by** the simulator (default seed 61163), as `lost-edit`. The real programs have not been tried.

**How it shows.** A locked device [erases too early](S1-after-erasing-too-early.md), so the vault gives up one of its edits. The vault is recovered from that device's backup onto N, which stays off for 40 days, while its only peer is renewed.
N's disk is then put back to an earlier copy. N takes the edit back from its attic and stores it, but does not show it. It warns that it is restored, and refuses `renew`.

**Cause,** by a reading of the trace. A given-up edit [returns only through a new checkpoint](../given-up-edits.md), and a restored device signs none until a peer has refilled it.
N's only peer no longer reads letters to its old identity, so none does. The edit is not lost: the script passes if N's folder is paired again, and without the restore.

**Fix.** None tried. To sign while restored could fork the device's chain. To show the edit without a checkpoint would make records differ under one head.

**Test.** `restored-device-keeps-a-given-up-edit`, a known script, which fails 5 of 10 seeds.
