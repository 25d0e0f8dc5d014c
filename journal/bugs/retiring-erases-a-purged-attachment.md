# Retiring erases the last copy of a purged attachment

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A laptop attaches a 12 MB file, and purges the record before the NAS has fetched that. It then retires, and is erased. `undo --paper` on the NAS brings the record back without the file.

**Cause.** A device stops fetching an attachment once a checkpoint no longer names it. The heir checked only that it had a note of each purge.

**Fix** (`replica/retire_copies.go`). The request lists the chunks that the leaver keeps only for undoing, and an heir that lacks one does not sign. The owner then undoes the purge or makes it final.
Past 4,096 such chunks, about 1 GiB, the leaver refuses at once.

| Option | Why not, by reasoning |
|---|---|
| The heir notes which purges it erased with chunks missing | Notes of 0.7.0 have no such mark, and it would refuse when neither device has the file |
| The heir fetches them | It would download what the owner has purged, into a place that nothing else names |

**Test.** `TestAnHeirSignsOnlyForWhatItCanRead/a_purged_attachment_that_never_came` fails without the fix.
