# A second recovery from one backup lets in a device that the first had removed

State: fixed

**Found by** a model tester (the core's last fixes): `second-recovery-lets-removed-device-in`. Under 49c67af the two never met.

**How it showed.** The owner recovers a backup with `--keep-others`, pairs a tablet there, and removes it. That device dies, and he recovers the same backup again. The tablet was paired with no approval, and read the new password.

**Cause.** [The wait for approval](S4-a-removal-that-the-backup-lacks.md) passed over an admission if it found no known sponsor. That was meant for a sponsor whose own admission had just passed. It also held for the paper key, and for all that a device signed which the paper key had admitted.
By a reading, the first recovered device got in the same way, if it was the one that had been removed.

**Fix.** One rule, `wouldHearOfRemoval`: a stranger's word is taken only for an admission whose signer is there to tell of a removal. The paper key tells of nothing, so an earlier recovery that the backup lacks waits, and so does a device that any unknown recovery has paired.
A later recovery is still taken at its word, since it may be meant to take the vault back. The paper key's times say which is later, as they do between recoveries that remove the others.

**Tests.** `TestWhatAnotherRecoveryOfTheBackupPairedWaits` fails without the fix. `TestALaterRecoveryNeedsNoApprovalToTakeTheVaultBack` guards the other side.

**Cost.** Two devices that were recovered from one backup meet only after `devices approve` on the later one, unless a peer knows both. Until then the later one does not learn of the other's removals.
Devices are asked about in the order of their chain. If the owner removes the first while it waits, those that it had paired are [listed when they next sync](S4-a-device-that-turns-up-late.md).
