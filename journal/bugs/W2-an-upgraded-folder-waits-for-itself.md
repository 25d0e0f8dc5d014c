# A folder of version 1 that was paired again waited for its own deposit

State: fixed

**Found by** a model tester (the last fixes): `folder-upgraded-by-join-waits-for-itself`.

**How it showed.** A phone was upgraded and then paired again, with no `sync` between. Each `sync` there exited 7, for changes that its earlier identity "made before it heard of this device's new keys". It had handed them all over.

**Cause.** [A slot that a newcomer cannot open](W2-a-newcomer-ignores-a-deposit-it-cannot-open.md) counts until some peer echoes its counter. Nobody echoes a statement of version 1, and this one's writer would never sign another.

**Fix.** A folder that is paired again keeps the end of its last lease of counters. Where no peer echoes that identity at all, slots up to there are accounted for. A change ends a lease, so they show nothing that the folder lacked.

**Not taken.** Excusing the earlier identity outright: the folder may be a copy, whose original goes on depositing.

Nor does the lease count beside peers' echoes, since a copy that signs statements can pass its original's counters. A try to show that failed: an offline copy signs none.

**A copy can pass them** by writing bundles. It then ignored a deposit of its original's, if no upgraded peer had heard from that one. The folder now keeps the highest counter that it can have deposited, and not the end of its lease.
`TestACopyThatHasOutcountedItsUnheardOriginalIsBehindItsDeposit` failed before.

**Tests.** `TestAnOldFolderThatIsPairedAgainDoesNotWaitForItsOwnDeposit` failed before. `TestACopyThatIsPairedAgainIsBehindItsOriginalsLaterDeposit` checks that a copy still waits.

**Cost.** One optional field in the stored state, with an entry for each time that the folder was paired again.
