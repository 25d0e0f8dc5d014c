# A store under other programs, failing disks and full ones

**Decision.** A commit checks, before and after, that the folder still holds what this process left there. If not, the vault
closes itself. A failed commit is called unsaved only if the files show no trace of it. Attachments are fetched only while
they leave a reserve of the disk.

## Files that are replaced

A file-sync tool writes a copy and renames it over `vault.db`. The daemon went on writing to the old inode, `set` exited 0, and
the record was gone after a restart.

| Way to notice | Verdict |
|---|---|
| the inode alone | misses a copy made in place |
| size and modification time | not built: `touch` would stop a daemon, and FAT keeps times to 2 s |
| bbolt's meta pages | not built: two machines that make alike commits from one copy write the same ones |
| inode, size, transaction number and the random generation of `vault.db`; the inode of `lock`; the last record of `vault.tail` | kept |

The check before a commit keeps us from writing into someone else's file. The one after it is what makes a report true.
Nothing can protect a save from a file that is put back afterwards; the second copy of the head exposes that at the next start.

A small commit, median of seven runs of 1,500 in µs, on ext4 under Linux 7.3 in a busy virtual machine:

| No checks | Without the tail's | Tail read by name (kept) | The same with `O_NOATIME` | Tail by inode, read through the open file |
|---|---|---|---|---|
| 233 | 257 | 322 | 303 | 357 |

We expected the last to be the cheapest. The likely cause is that Linux, once asked for a file's times, stores fine-grained ones at
the next write. `statx` can leave the times out, but older Androids kill a process that calls it. Reading by name has one
price: an exact copy renamed over the tail shows only after the write, so that save is in doubt rather than refused.

We could have reopened the new files and carried on. But a copy may be half done, and a shared folder would go on losing edits with
only a log line to say so. If only the tail or the lock is gone, the tail's commits are first rescued from memory into `vault.db`.

bbolt panics with its locks held when its file is emptied, after which `Close` hangs. The store remembers that, and closes the file itself.

## "Nothing was saved"

With every flush failing, `set` said that nothing was saved, and the new value appeared after a restart: a page whose flush
has failed can still be read. Calling every failure doubtful would have been true and useless, since a full disk is the common case.
So the store reads back the tail's record and the meta page, and is in doubt only if one shows the commit or cannot be read.

## A damaged meta page

bbolt falls back to its older meta page without a word, which undid the last commit. Refusing to open would lock the owner
out of a readable vault, and an empty second commit costs two flushes. Copying the latest meta page over the other costs one write and no
flush. A file that an earlier release wrote has this protection from its first commit on.

## Room for attachments

A phone with 40 MB of disk fetched a 60 MB attachment until the disk was full, and then failed every save. The reserve is a twentieth of the
disk, from 8 to 256 MiB. Those bounds are a judgement, not a measurement. Free pages inside `vault.db` do not count as room: they may be
holes, or too scattered for a chunk. Snapshots are exempt, since records wait for them. An attachment that the owner adds on the
device itself may still use the reserve, and gives its space back if it fails.

Our first version simply left those chunks out of what a letter asks for. But an author that has erased an edit takes a peer that asks for
nothing to hold its attachment, and showed it as synced. So a list that is cut short for lack of room ends with a hash of zeros.

A 32-bit build stops at 896 MiB, for the owner's attachments too. Past 1 GiB bbolt maps 2 GiB at once, which a 386 build was seen to fail at.
On Windows the file grows to the size of its map, so only whole steps count. That code is compiled, and has not been run there.
