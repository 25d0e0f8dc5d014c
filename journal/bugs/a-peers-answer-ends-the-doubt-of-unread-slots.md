# A peer's answer ends a restored device's doubt, though its slots are unread

State: fixed

**Found by** a model tester, on the real programs, and the peer's half by the simulator's check of left edits.

**How it showed.** A laptop leaves a password, and its folder is put back. The mailbox is away, and a peer that never had the edit answers. `get` gives the old password and exits 0. So did `sync`, on both devices.

**Cause.** Catching up went by peers alone, and a peer's `sync` took any answer for all that its author had left.

**Fix.** A restore begins a sweep, which already fails `sync`. Until that has read enough, the device has the doubt `own-slots`, about every value. No peer's word ends it, nor does the end of the week: the owner does, with `forks ack own-slots`, offline. Its letters say that it owes that reading, and a peer then needs the mailboxes as if it had not answered.

**What failed on the way.** At first the doubt came back whenever the sweep gained a site. A removal that arrived at the end of a `sync` then failed the next `get`, in 3 runs of 12. Once the device has caught up it knows every site that it can have used, so the doubt now ends for good.

**Tests.** `a-restored-device-doubts-its-unread-slots` and `restored-peer-answers-for-its-mailboxes` failed before. `unread-slots-stay-a-doubt-after-their-week` holds the rest.

**Cost.** A device that is restored while its mailboxes are gone, or that never uses them, needs one more acknowledgement.
