# An edit can expire early behind a large backlog

State: open

**Found by** a reading of [an earlier fix](a-fresh-edit-expires-with-an-older-part.md).

**How it shows.** A later edit is of no use once the older pages have expired, until its author is online again. Its reader knows that it is behind, and its `sync` fails.

**Mended in part.** A backlog of over 16 KiB was never sent again. It now is, after the new edit, one whole page at a time (`upload/renew.go`). The scenario `fresh-edit-outlasts-a-large-backlog` failed before.

A device now remembers the date of each part. So a renewal that was cut short goes on at the next edit, and not 12 hours later (`renewal-goes-on-at-the-next-edit`, which failed before). And `sync` says until when an edit and its parents are left (`sync-says-when-an-old-backlog-expires`).

**What is left.** The date is then under a week away:

- if a page would take over 5 s, which for the usual 256 KiB is under about 420 kbit/s. The next try is 12 hours later;
- if the visit is cut short, or a `sync` has spent 10 s on it;
- for a peer that has been silent for two weeks, whose backlog goes once a week;
- if [another device keeps the backlog](../one-keeper.md). At least half a week is then left, unless the peer has been silent for two weeks.

The known test gives 900 kB one minute at 64 kbit/s, which carries 480. No change to a device can pass it.

**What failed.** Pages in check-ins held up the next password on a slow link by 46 to over 100 s.
Ranges would not, and were ruled out by reading: the first range replaces the page, so a visit that is cut short would spoil a deposit that was whole. `renewal-cut-short-loses-nothing` and `renewal-holds-up-no-password` guard against both.
A mailbox that renewed what a check-in keeps would break its promise of seven days at most. Untried: a second copy under another key, which would need room for only one more page at a time, as [a regrouping](a-check-in-drops-a-left-edit.md) does.

**Test.** `known/edit-expires-behind-a-backlog-on-a-slow-link`, expected to fail.

**Cost.** While a peer is away and edits are made, its backlog of up to 16 MiB goes to each mailbox again up to twice a day. That `sync` takes up to 15 s longer.
