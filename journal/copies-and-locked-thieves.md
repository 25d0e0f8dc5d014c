# Copies, and what a locked thief can sign

**Decision.** `restored` needs something that the device's own key made. A renewal accounts for the branch that it ends. A running copy moves to
another mailbox slot. Keeps and evidence are bounded where they enter the vault, and nowhere else.

## A false alarm on somebody else

Any peer could echo a counter or claim a tip, and the device called itself restored. The simulator had an excuse for it.

| Option | Outcome |
|---|---|
| The peer returns the device's signed statement | Not built. It takes one more round trip, which by mailbox is two more syncs, and every path must learn to send it |
| Hide a MAC in the spare bits of the time | Not built. No bytes, but every reader of a time must know |
| A 4-byte MAC of counter and time, echoed with them | Built. It proves the same at once, and on every path |

The stamps took the largest statement of five devices past 512 bytes. Sending each echo's age in place of its time pays for them. Four bytes could be
guessed in days of flooding, so a peer gets one wrong guess for each start: an honest one never makes any. A claimed tip now only starts a fetch,
and the signed revision raises the alarm.

## Moving to a new machine

The copy's renewal is a revision under the old key, so the original met a revision that it had not written. If it had written meanwhile, everyone saw a fork.

Our first idea was to have the new key sign the admission, with the old key's word inside it, so that no chain forks. That does nothing for a folder that
ran on both machines first. So the renewal explains instead: a branch that ends in one is closed, and the alarm is for two open branches.
Excusing every revision under a renewal would have hidden any later fork from an old backup, since the renewal descends from all of that.

An unlocked thief can end the alarm about his own copy this way. He could always pair a puppet, which is announced in the same words.

## A copy that starves its original

With no daemons, phone, copy and laptop synced in turn. The copy always overwrote the slot just before the laptop read it: in ten turns the phone's edit
never came. Reading the other copy's deposit would need it sealed to its own sender, and the reader to be the one with the lower counter. Telling the copy by
its inode or machine fails for disk images. A second slot needs neither, and the edit came in the third turn. There are four lanes because a box has 64 slots.

## A folder swapped back

The second copy of the head is filed by device. A store that is paired again, or recovered from a backup, does not know which file to update. So one more
record, filed by vault and path, names the folder's last device. A later store knows that device from its acts, and an earlier one cannot.

## Junk

100 keeps took a peer from 28 kB to 72 MB, for good. A cap on what is stored would split the vault: a thief fills it with different junk on two devices,
and each then refuses the parents of the other's edits. So only the signer's own letters are judged. A thief gets 512 KiB through each honest device.
Two stolen devices can pass on each other's junk without limit. Any limit on that would also refuse the honest device that passes it on next.

## Removals by a removed device

Among equals no rule helps: refusing the second removal keeps in a thief who strikes first. `devices remove --paper` voids them, and repeats the first
removal's cut, so that the target's earlier removals stand. An ordinary recovery does not do this, since one from an old backup would bring back devices that were rightly removed.
