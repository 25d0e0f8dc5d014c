# A device that a thief had removed was not told by mailbox

State: fixed

**Found by** a model tester, in `thiefs-victim-is-not-told`.

**How it showed.** The laptop removes a stolen phone, and the NAS hears of it. A machine that the thief had paired removes the NAS, and the others store that. With devices that sync in turns, the NAS stayed "paired" with no alarm, and gave an old password.
Its `sync` exited 7 for a week, and then 0.

**Cause.** For 30 days, only the remover left word of a removal, unless the paper key signed or two removals crossed. The NAS takes no word from a remover that it knows to be out.

**Fix.** Every device leaves word of a removal whose signer's folder is paired under none of its keys. The end of a folder's own earlier keys is left out, or a thief's renewals would take the room.

**Test.** The scenario `thiefs-victim-hears-by-mailbox` failed in 10 seeds of 10 before.

**Cost and limits.** For up to 30 days, each device keeps one more dismissal in the mailboxes at home for each device that a since-removed one had removed. Not measured.
By a reading, a thief who removes more machines of his own than a slot has dismissals can crowd that word out. A live link still tells the victim, and so does a reply after the 30 days.
