# A keeper that is put back from a backup signs before it has caught up, and a sync can then miss an edit

State: open

**Found by** a model, on the real programs. The servers' ages were set back in `pool.json`, in place of a week's wait.

**How it shows.** The keeper starts on an older `pool.json`, without the `edition.json` that the manual asks for. It cannot tell, and its next edition has a higher serial but the backup's servers and anchors.
One device took that edition. Its peer, on the edition before, saved a record, and its `sync` called that left in three mailboxes. The first device's `sync` then exited 0, "in step", and `get` said that there was no such record. With `edition.json` it had the record.

That was so in 3 of 6 runs; in the others the peer had taken the new edition too. They had the worst case: all seven servers of the backup had since begun to drain, and still answered, and the keeper was stopped again before the others had registered. A change of `--probe-every` made it sign at once, as any registration would.
Where only the anchors were later than the backup, the pool had none until they had served their week again. No serial came twice.

**Cause.** A device finds a peer on an earlier edition by the anchors that its own edition says there were then. The restored keeper has rewritten that past. Every server holds the later edition, and the keeper asks none.

**Not built.**

- At each start, and of each server that registers, the keeper asks for any later edition under its own key, and goes on from that as it does from `edition.json`. It signs nothing until most members have answered. That is the fix, and needs a rule for members that never do.
- A device that holds both editions could see that their anchors disagree, and go on counting the earlier one's mailboxes. That would not help one which never had it.

**Test.** `TestARestoredKeeperCatchesUpByItself` is expected to fail. It holds the cause, and not the missed edit.
