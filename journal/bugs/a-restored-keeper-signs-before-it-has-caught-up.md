# A keeper that is put back from a backup signs before it has caught up, and a sync can then miss an edit

State: fixed

**Found by** a model, on the real programs. The servers' ages were set back in `pool.json`, in place of a week's wait.

**How it shows.** The keeper starts on an older `pool.json`, without the `edition.json` that the manual asked for. It cannot tell, and its next edition has a higher serial but the backup's servers and anchors.
One device took that edition. Its peer, on the edition before, saved a record, and its `sync` called that left in three mailboxes. The first device's `sync` then exited 0, "in step", and `get` said that there was no such record. With `edition.json` it had the record.

That was so in 3 of 6 runs; in the others the peer had taken the new edition too. They had the worst case: all seven servers of the backup had since begun to drain, and still answered, and the keeper was stopped again before the others had registered. A change of `--probe-every` made it sign at once, as any registration would.
Where only the anchors were later than the backup, the pool had none until they had served their week again. No serial came twice.

**Cause.** A device finds a peer on an earlier edition by the anchors that its own edition says there were then. The restored keeper has rewritten that past. Every server held the later edition, and the keeper asked none.

**Fix.** After each start the keeper asks all its members for a later edition under its own key, and goes on from that as from `edition.json`, with its charter if that is later too. It also asks each server that it probes for a registration.
It signs nothing until most members have shown an edition, or for 20 rounds. Servers register every 10, so those that the backup lacks are heard too. To wait for ever would stop a pool that has really lost most of its servers.

The real programs then had the record in 6 of 6 runs, but were stopped before they signed. With 12 s more, the keeper signed with the later anchors, the two devices were on different editions, and the record came in 6 of 6.

**A second fix.** The 20 rounds also ran out on a keeper that reached nobody, as when it is restored to a machine whose network is not yet set up. A round now counts only if some server showed an edition or passed its probe. A pool that has lost every server goes on once a new one has joined.

**What remains of the keeper's part.** The keeper still signs the backup's past if it reaches some servers, and hears none with the later edition before the wait ends. It cannot tell that from a true history. `edition.json` is for that case.
To wait for every member would let one dead server stop all bans and admissions. To wait the 20 rounds after every start would only narrow the case, and would hold up a ban after each upgrade. Neither was built.
The asking was not measured on a full list.

**The third fix is on the devices,** and ends the missed edit. One that holds both editions sees that the later does not recall the earlier's anchors, keeps that, and counts its eras too.
The earlier note said that this would not help a device which never had the forgotten edition. But such a device last stated one from before the backup, and its peer counts every era since. So until a device has a peer's later edition, it goes by the one that the peer stated before.

**Tests.** `TestARestoredKeeperAsksItsMembersBeforeItSigns` fails without the wait, and `TestARestoredKeeperCatchesUpByItself` without the question at a registration. They hold the cause, and not the missed edit.

`TestARestoredKeeperThatReachesNoServerSignsNothing` failed before the second fix. `TestAnEditionThatForgetsThePastAnchorsHidesNoLeftEdit` holds the missed edit, and failed before the third. The third was not run on the real programs.
