# A device that a thief had removed was not told by mailbox

State: fixed

**Found by** a model tester, in `thiefs-victim-is-not-told`.

**How it showed.** The laptop removes a stolen phone, and the NAS hears of it. A machine that the thief had paired removes the NAS, and the others store that. With devices that sync in turns, the NAS stayed "paired" with no alarm, and gave an old password.
Its `sync` exited 7 for a week, and then 0.

**Cause.** For 30 days, only the remover left word of a removal, unless the paper key signed or two removals crossed. The NAS takes no word from a remover that it knows to be out.

**Fix.** Every device leaves word of a removal whose signer's folder is paired under none of its keys. The end of a folder's own earlier keys is left out, or a thief's renewals would take the room.

**Test.** The scenario `thiefs-victim-hears-by-mailbox` failed in 10 seeds of 10 before.

**Cost and limits.** For up to 30 days, each device keeps one more dismissal in the mailboxes at home for each device that a since-removed one had removed. Not measured.

**Crowded out.** A thief who then removed 34 machines of his own left no room for that word. A device now also replies to each deposit of such a victim. The scenario `thiefs-victim-is-crowded-out` failed before.
