# One account of what a device lacks

**The problem.** Seven lists said why a value might be old, and no two agreed. Model testers showed a device that knew it was 31 edits behind, and gave
[old passwords](bugs/reads-are-silent-while-behind.md) and [short backups](bugs/short-backups-pass-for-whole.md) in silence.

**The choice.** `Reporter.Lacks` is the only list. Each reason has one scope, and each use is a filter.

| Scope | Reads | Export | Backup | `sync` |
|---|---|---|---|---|
| value | exit 7 | 7 | 7, but not for held values, which it has | 7, unless it only waits for the owner |
| vault | warn | 7 | 7 | the same |
| files | nothing | fails for that file | 7 | 7 |
| round | nothing | nothing | nothing | 7 |

The last two were not planned. The list of `sync` had missing attachments, which would have marked every password, and a stranger's unsigned slot, which a removed thief can write.

**An edit that is being fetched.** A statement often comes just before its edits, so the plain list would warn in healthy use. Only the last option was built.

- *While a round is running.* A server that withholds can keep one running.
- *For some seconds after the statement.* That needs state, and is wrong on a slow link.
- *While data is arriving, or the peer has just spoken and no path to it has failed.* A retry hides nothing until it brings something.

One run had three daemons for 50 s, with 460 saves, 3 MB attachments and purges. None of 2,411 reads, 45 backups and 45 exports doubted.
A copy cannot leave out what is coming, since the file would lack it. So it waits up to 10 s, and then counts it.

**Where a short copy goes.** Nothing can tell whether the earlier file holds more: a backup opens only with the paper key.

- *Write nothing.* The device may have the only copy of an edit.
- *One name, such as `FILE.partial`.* A restored folder would replace a fuller short copy.
- *A new name each time.* A timer would fill the disk.
- *A name from the head and the doubts,* which was built. A timer adds a file only when something has changed.

**The note in a backup** is one more entry, in the order of keys, so the signature's form is the same, and 0.6.0 verified such a file.
An earlier backup has its writer's state, from which only "restored" is taken. Its peers' statements are not: a recovery reads none of that, as any past member could have written it.

**A locked device and a move.** The first version remembered the move from the last unlock. But the device with the timer is often never unlocked.
So the edit's header says it too, and the records correct that at the next unlock.

**Wrong guess.** `renew --no-sync` was named as the offline end of a restore. It is refused while a peer is paired, so the advice is to remove those that are gone.
