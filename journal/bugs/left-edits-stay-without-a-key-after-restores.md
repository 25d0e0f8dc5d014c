# Left edits are missing, with the doubt `no-key`, after both devices are put back

State: limit

**Found by** the harness of [restores on real programs](../a-slot-is-left-only-when-all-is-kept.md), in one run of 18.

**How it shows.** Two devices are each put back and run `renew --no-sync`, one of them twice. In the end five records that had been left are neither shown nor held on the first device. The second keeps the doubt `no-key` and exits 7, also after the paper key was used on the first.

**Cause,** in the simulator; the filed run itself could not be replayed. One device takes new keys, and so a new content key, leaves edits under it and is put back. The other takes new keys before it has read that grant.
Both private keys to which the grant was sealed are then gone, and only the paper key opens it. That was used on the first device, which was out and did not have the grant yet. A device keeps nothing of the paper key, so the grant came too late.

**What to do.** What the doubt says: `recover --keep-others` on the device that has it. The edits are then held. Nothing in the product was changed.

**How it was traced.** 1,500 random scripts had two devices take turns, be put back, and mostly take new keys at once. After one use of the paper key on the first device, 53 of them left `no-key` on some device.
After two more uses on each, none did, and 46 of the 53 had held values. Whether each edit came back was checked in one.

**Test.** The scenario `the-paper-key-opens-an-edit-whose-readers-have-new-keys` holds the safe side: reads warn, and the second use brings the edit back. Filing this as a limit fixes nothing.

**A second reader,** a model, lets the limit stand for the traced story. No key on any device opens the grant, so only a device that kept the paper key could do better. The doubt is shown, and its remedy works.
That the filed run had this cause is still a guess.

## A later sweep, at 0eb50250

Fresh seeds on the real programs, with the same harnesses. They follow the product's next steps, and count a held edit as present.

| Harness | Runs | Ended with a loss | Did not settle |
|---|--:|--:|--:|
| Left edits, where only one device is ever put back | 103 | 0 | 0 |
| Left edits, where any may be | 69 | 5 | 1 of those |
| One mishap at a time | 100 | 0 | 3, each with the doubt `unopened` |

In four of the five (61111, 61112, 61216, 61230) the author and at least one device that had synced were both put back. In the fifth (61056) the harness names only the author, but the story shows the other device syncing twice and then being put back too.
So all five may be the limit in which the restores erase every copy. That was not proved for any, since the harness does not record when a slot was emptied.

## An attempt to trace them, at 4cb3007e

The runs' flags had not been recorded, and a seed names a story only together with those. So **none of the six was replayed for certain**. Their seeds were run with several weights of restores, with and without new keys, and the harness now noted after each `sync` and restore which records each disk showed or held.

Six runs ended with a loss, on the seeds 59516, 61056, 61112 and 61216. The harness prints one lost record of each run. For each of those, every device that was paired at the end had had the record, and was then put back to a copy without it.
In five, both had synced again between getting it and the first restore, which is when an author empties its slots. That is [the limit](../a-slot-is-left-only-when-all-is-kept.md). In the sixth (61216, with new keys) the author did not sync for 7.8 days, so its deposit had expired before both were put back.

That run had the doubt `no-key` for a while, until the two had met. No run ended with it, so that case was not traced then. A guess, which the trace above did not need: a grant is deposited like any revision until every peer has confirmed it. One that all have confirmed and then forgotten is in no slot, while a later edit under its key is.
Leaving each edit's grant beside it would mend that, at a kilobyte or more for each deposit. That was not tried.

The three runs with `unopened` were not replayed either, since their seeds were not recorded.
