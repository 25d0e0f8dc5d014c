# A short backup that 0.6.0 had recovered left no doubt after the upgrade

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Release 0.6.0 verifies and recovers a later release's short backup with exit 0, though the manual said that it refuses those. After the upgrade, `backup --force` replaced a fuller file.

**Cause.** That release leaves the backup's note in the store unread, and only a recovery looked for it.

**Fix.** Opening such a store raises the doubt `lost`, once. The manual is corrected. What 0.6.0 itself says cannot be changed.

**Cost.** One more read at each start. The alarm comes even if a peer has since brought the edits.

**Test.** `TestAShortBackupThatAnEarlierReleaseRecoveredLeavesADoubt`.
