# A removed device under new keys can fail a newcomer's `sync` for a week

State: open

**Found by** a model tester. It is what [an earlier fix](W-a-thiefs-new-keys-fail-a-newcomers-sync.md) left.

**How it shows.** A thief renews a removed phone, and leaves a deposit that no device still in use can open. A device that was paired since exits 7 for one that it has yet to meet, for one week in five. Its data moves all the same.

**Cause.** It sees an unknown key, and a head that is sealed to others. So it would if a device that was paired unknown to it had left a new password there. That needs exit 7, so it takes that side in both.

**Not fixed.** An address for each pair does not help: strangers know no key of each other's. Each deposit could show its writer's admissions to all who know the vault's secret, but one without them must count for as long as 0.6.0 writes such. A thief need only run that release.

**Not taken.** Passing over a slot whose writer has left no credentials for the newcomer. A paired stranger leaves them once it has read the newcomer's slot, and the removed phone does not.
But by a reading, one whose sync is cut short, or that wrote first, leaves the same slot with a new password behind it. Exit 0 would then be wrong.

**Test.** `TestAThiefsUnopenedDepositFailsNoSync` is expected to fail.
