# A removed device under new keys can fail a newcomer's `sync` for a week

State: open

**Found by** a model tester. It is what [an earlier fix](W-a-thiefs-new-keys-fail-a-newcomers-sync.md) left.

**How it shows.** A thief renews a removed phone, and leaves a deposit that no device still in use can open. A device that was paired since exits 7 for one that it has yet to meet, for one week in five. Its data moves all the same.

**Cause.** It sees an unknown key, and a head that is sealed to others. So it would if a device that was paired unknown to it had left a new password there. That needs exit 7, so it takes that side in both.

**Why it was filed as a limit.** The two slots are the same bytes to it, and it takes the safe side. Reads have no doubt, and edits arrive. Nothing was fixed.

**Not built.** An address for each pair does not help: strangers know no key of each other's. Each deposit could show its writer's admissions to all who know the vault's secret. That would make the thief's work harder, and not end it:
a chain that is too long for a deposit must count, since an honest device can have one, and he can renew until his is.

**Not taken.** Passing over a slot whose writer has left no credentials for the newcomer. A paired stranger leaves them once it has read the newcomer's slot, and the removed phone does not.
But by a reading, one whose sync is cut short, or that wrote first, leaves the same slot with a new password behind it. Exit 0 would then be wrong.

**Test.** `TestAThiefsUnopenedDepositFailsASyncAndHoldsUpNoEdit`.

**Second reading.** A model that wrote none of this finds that it is not a limit, and has opened it again. The slots are the same bytes only in today's format. With admissions in a deposit, the thief of the test, who renews once, would be known, and a long chain could come in pages. Exit 7 is the safe side meanwhile.
The test now also wishes for exit 0, and is expected to fail in that.

**An attempt within today's format.** The thief's slot is always at an address from before his removal, so the doubt was dropped for such addresses. His deposit then failed no `sync`. But `TestAStrangerAtAnEarlierAddressIsWaitedForOnlyAWeek` failed: a device that was paired by one which had not heard of the removal writes there too, and `sync` no longer waited for its edit.
That trades a false failure for a false success, and was not kept. Only admissions in the deposit tell the two apart, and that changes what a deposit holds.
