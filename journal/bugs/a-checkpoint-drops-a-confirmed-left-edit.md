# Confirmed edits still left the mailboxes before their week had ended

State: fixed

**Found by** a model tester on the real programs, in the change that keeps confirmed pages in their slot, and by the simulator's check of left edits.

**How it showed.** An edit was left, and its readers confirmed it. One more thing happened, and every device that had the edit was then lost or put back. It was on no device.

| In between | Cause | Now | Scenario |
|---|---|---|---|
| A purge of another record, or 1,100 saves | Only pages above the floor were kept | A page stays unless [a final purge](a-final-purge-drops-confirmed-left-edits.md) covers it. An ordinary purge can be undone for 30 days anyway | `a-purge-drops-no-confirmed-left-edit` |
| The author took new keys | The page was there. But the restored author was no longer paired, so it marked its pages as parked, and the search for a peer's parents passed over those | The search takes them. It still stores only what a paired peer's hashes lead to | `new-keys-drop-no-confirmed-left-edit` |
| Nothing, but the edit had an attachment (seeds 447, 577, 1139, 1187, 1697) | Chunks were never kept | They are, behind the pages, until the device erases them | `a-confirmed-attachment-outlasts-its-holders`, `a-restored-device-keeps-its-left-attachment` |
| The edit rested on a supplier's deposit (seed 1130) | A device kept only pages with its own edits | It keeps any author's | `a-supplier-keeps-anothers-confirmed-edits` |
| The only reader retired or was removed (seed 22778) | A sole device dropped them on purpose, to spare a crossing remover the doubt `sealed` | It keeps them. A doubt that one word ends is the lesser harm | `a-sole-device-keeps-its-confirmed-page` |

Those scenarios failed 10, 10, 5 and 6, 9, and 6 seeds of 10 before. The tester's script passes in its three forms.

**What a tester found beside it.** Whether a plan had all of an earlier page was judged by size. If one reader had confirmed that page's start, and its rest was regrouped with later edits, the page went, and its first edits with it. That took only plain turns of three devices. Now only the page's own ID, worked out from the plan, lets it go. `TestRegroupingDropsNoConfirmedEdit` failed in at least 9 of its 16 alignments before.

**Cost.** [The design](../a-confirmed-page-stays.md#attachments-other-authors-and-checkpoints) has the bytes. A purged value may lie in a mailbox for the rest of its seven days, as the manual already said. If every disk that had the purge is put back, the record can return with the other left edits.
Two last devices that remove each other can have the doubt `sealed`.

**What stays.** Confirmed parts give way to new ones when the quota or the mailbox's disk has no room for both, and attachments past 128 chunks are not kept.
