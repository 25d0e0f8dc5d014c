# A restored device refused the owner's word

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** `renew --no-sync` failed on a restored device while any peer was paired. With no network, only removing every peer ended the doubt. Its text also said that reading one bundle would do.

**Cause.** The vault could not be told that the owner insists. A restore ends with a peer's answer, which takes a bundle each way.

**Fix.** `RenewAnyway` and `Recovery.CheckRestored` say so, and `--no-sync` uses them after a warning of what may be held. The text names both bundles.

**Test.** `restored_offline.txt`, `renew_unrefilled.txt`. The other `*_offline.txt` run the commands that other doubts name.

**Cost.** What the old keys signed after the copy is held until it is accepted.
