# A notice that a mailbox drops is not made up until the next round

State: open

**Found by** a reading of [an earlier fix](H5-devices-stop-asking.md).

**How it shows.** A mailbox hides its notice of a deposit, on a connection that stays open, and the author goes offline. The reader can wait six hours. A lease would show the gap.
It takes a lie: by a reading, Keystead's own mailbox hangs up if it cannot queue a notice.

**Cause.** The reader gets the same bytes, none, whether a notice was hidden or nothing was deposited. Only asking again tells them apart.

**Tried.** Reading each mailbox again on a timer (`lab/trials/reread-mailboxes.patch`). Neither pace gives 30 s, and both break the simulator's limits on idle messages, so neither was kept.

| Pace | The edit comes, with one mailbox | Cost |
|---|---|---|
| Each mailbox every 30 minutes | within 34 minutes, in 10 seeds of 10 | Four scenarios that demand near silence fail, such as `trap04-silence` with 8 messages |
| Six reads an hour in all | within 12 minutes, in 20 of 20 | Not run on those four. One of them fails at 4 messages |

By an estimate, reading three mailboxes every 26 s would pass the idle budget.

**Considered.** A count of notices in the answer to a Ping, as a lease has. But an idle connection is tested by the kernel, for half a Ping's bytes, and a mailbox that hides a notice can hide it from the count too.
So that would cure only a liar that turns honest without a restart. Nothing was built. The same holds for the lease's own count.

**A second reading,** by a model that ran nothing: this is no limit, and stays open. The bytes are the same, but the device can ask again, and the second row brings the edit in 12 minutes, not six hours.
Only the 30 s is out of reach within the idle budget, and that rests on an estimate.

**Test.** `known/dropped-notice`, expected to fail. It had used a frozen mailbox, which never stored the deposit, so that no fix could have passed it.
