# What a lost device had left is never read once it is removed

State: fixed

**How it showed.** A phone leaves an edit in the mailboxes, and is lost together with the laptop. The owner recovers from the laptop's backup, which removes both. The laptop's left edits arrived held. The phone's never did, and nothing said so.
The same happened when a paired device removed a lost one before it had synced. A model tester saw the first on the real programs.

**Cause.** Only a folder or backup with the writer's own keys read a removed device's slots.

**Why it is no limit.** It was [filed as one](a-rejoined-folder-does-not-read-its-old-slot.md): the slot looks like a thief's, and a removal cannot wait for a mailbox. A second reader, a model, found that this only shows that the edit must not apply.

**Fix** (`vault/servers/places/abandoned.go`, `vault/replica/abandoned.go`). The remover signs first, as before. It then reads the slots as each mailbox first shows them, as a folder does for its earlier keys, and signs a held copy of each edit. That goes for `devices remove`, with or without the paper key, and `recover`.
It stops after 4,096 revisions or 32 MiB for each removed device, so that a thief with a mailbox of his own cannot fill the disk.

| Option | Verdict |
|---|---|
| Store the revisions, as for earlier keys | Not built. A removed device's checkpoints, grants and lists would enter the history on its own word, which the simulator's check `authentic` forbids |
| **Hold copies alone** | Taken. No check of the simulator had to change |
| Also keep an edit whose key is unknown | Not built. A thief's rubbish would raise a doubt that only the paper key ends |

The first trial told the owner that the remover "was paired again", since copies came only that way. It now says that it found edits.
It also read only the vault's present place, and so missed a device that had not heard of an earlier removal, in 5 of 100 seeds. It now reads the earlier places too.
And a remover that could not yet sign its copies left the originals in its own slot, where a peer took them. `authentic` caught that in a race.

**The price.** A thief's waiting edits are now held, so reads of those records exit 7 until they are discarded. The copies are local-only until a peer has them. [Two transcripts](../changed-tests.md) changed for that.

## An edit under a key that only the slot has

The first fix lost an edit under a content key that the lost device had just made, as after it removed another. The key's only grant lay in the same slot, and was not taken. It also lost an edit that the lost device had only passed on for another lost one.

**Fix** (`takeLost`, and `vault/recovery/rejoin_lostkeys.go`). The reader remembers the slot's grants, and stores them beside an edit that needs them, since it may be locked. The hand-over opens them in a ring of its own, for those edits alone, signs the held copies under the vault's key, and drops the grants.
So the key is never written under, granted on or kept. A grant that does not open is rubbish, and its edit goes with no doubt, unless that has another reason to wait: in the first version, a thief's false grant could so cost another lost device's edit. The edits of any removed device in the slot are now taken, and not only its writer's.

After a recovery, the grant is to no device that is left. The edit then waits, reads warn, and `recover --keep-others` opens it with the paper key. A thief can raise that doubt once too, as he already could in the slot of a backup's writer. So a grant to the paper key counts only while the folder still has earlier keys.

| Option | Verdict |
|---|---|
| Open the grant as the slot is read | No: a locked device reads the slot, and only once |
| Store every grant as it comes | No: the hand-over can run before the edit has come, and entries that linger stop `devices retire` |
| Hold copies of paired devices' edits too | Not built. It would end the first remainder below. But at each ordinary removal, edits that are on their way from a sound device would be shown as a thief's, and could be discarded |

## What 0.8.0 left open

- An edit whose author reached no mailbox, and that only another device left for it, if both are lost and the owner removes the second one first, syncs, and only then removes the author. To name both in one command avoids that.
- By reasoning: an edit under a third device's new key, whose grant the slot leaves to that device's own deposit, if that is read later.
- By design: what lies past the bounds, and what is left after the reading, since a thief could go on for ever. A deposit that is sealed to neither the remover nor its backup's writer cannot be opened.

Since 0.9.0 there is one sweep for all removed keys, which shares their grants and begins anew at each further removal. That ends the first two. The rest is [now a doubt](../every-device-sweeps.md).

**Tests.** These scenarios fail without the fixes: `a-passed-on-edit-is-read-too-early`, `a-remover-reads-the-*`, `a-recovery-reads-another-*`, `a-rescue-reads-every-*`, `a-lost-devices-slot-*` and `a-thiefs-slot-is-read-once`. `two-lost-devices-are-removed-in-turn` failed in 16 of 20 seeds without the earlier places.
`TestWhatIsTakenFromARemovedDevicesSlotIsBounded` fails without the bounds.
The scenarios `a-lost-devices-edit-is-under-its-own-key`, `a-lost-devices-key-*` and `a-lost-device-passes-on-an-edit` failed without the second fix.
`TestALostDevicesKeyOpensItsEditAndIsNotKept`, `TestAThiefsUselessGrantLeavesOnlyADoubtThatTheOwnerCanEnd` and `TestAThiefsGrantDoesNotCostAnotherLostDevicesEdit` hold the thief's side.
