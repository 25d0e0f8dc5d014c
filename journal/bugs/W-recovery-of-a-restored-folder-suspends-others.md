# `recover --keep-others` on a restored folder suspended the devices paired since

State: fixed

Found by a model tester (the operator's tools).

**How it showed.** A laptop's folder was put back from before it paired a phone, and recovered with `--keep-others`. The command said that the others stay paired. After a sync the phone was suspended, and its
synced password was held everywhere. A server list that the laptop had set since was undone likewise.

**Cause.** The recovery removes the folder's old identity, with a cut made from the stale store, so the acts that it had forgotten stop counting. `Renew` refused for this reason, and `Recover` did not.

**Fix.** Both refuse while the device knows that it was restored and has peers. A sync, which needs no passphrase, refills it. A recovery that removes all others is not affected.
A disk that cannot know that it was put back is [still open](W-renewal-of-an-unnoticed-restore-suspends-others.md).

**Test.** `TestARecoveryThatKeepsTheOthersWaitsUntilARestoredFolderIsRefilled`.

**Cost.** Such a recovery needs one sync first.
