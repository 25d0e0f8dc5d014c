# What a lost device had left is never read once it is removed

State: open

The usual case is fixed. What stays is at the end.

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

**What stays.**

- An edit under a content key that the lost device had just made, as after it removed another. The key's only grant is in the same slot, and is not taken. To open that grant in memory would mend it, and was not tried.
- By reasoning: a deposit that is sealed to neither the remover nor its backup's writer, one that is left after the reading, what lies past the bounds, and edits that the lost device only passed on for a third.

**What to do.** If a device is lost and not stolen, sync before you remove it. In a recovery, name it with `--keep`, sync, and then remove it.

**Tests.** `lab/sim/known/a-lost-devices-edit-is-under-its-own-key.txt` is expected to fail. These scenarios fail without the fix: `a-remover-reads-the-*`, `a-recovery-reads-another-*`, `a-rescue-reads-every-*`, `a-lost-devices-slot-*` and `a-thiefs-slot-is-read-once`. `two-lost-devices-are-removed-in-turn` failed in 16 of 20 seeds without the earlier places.
`TestWhatIsTakenFromARemovedDevicesSlotIsBounded` fails without the bounds.
