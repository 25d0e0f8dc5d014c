# Merging records

**Decision.** Changes name their parents by hash, so the records follow from the set of changes alone. Half of a record's ID comes from
its path, and half is random. Discarding marks a value and replaces nothing, and a purge leaves no tombstone.
[docs/spec/records.md](../docs/spec/records.md) has the rules. The floors and orphans that appear below were version 1's: see
[exact-history.md](exact-history.md) and [hand-over.md](hand-over.md).

## The problem
State must follow from the set of edits alone, while three things take edits away or repeat them: held revisions,
checkpoints that forget, and orphans that are carried a second time. Thousands of vaults also share one lab process,
so the cost of a record in memory matters. Only the chosen design was built and measured; the other options below were
rejected on paper, for the reason given.

## Choices
**Hash links, not version vectors.** A dot (author, sequence number) is smaller than a hash, but a restored device
reuses dots, and a reissued edit would get a new one and conflict with itself.

**One hash per change, not per field.** A new login has seven writes. Naming a write as (change, key) needs one ID,
one map entry and one parent list for all of them, and one word says which are dead. Changes stay encoded in memory.
Twenty-byte IDs put a collision made by a paired device at 2^80; sixteen would have put it at 2^64.

**Half of a record's ID comes from its path, and half is random.** Two things are wanted. Scripts run `set PATH` on two
devices, and should get one record with a field conflict. People make a login under a scratch name and rename it, and
should get two records.
- *Wholly random IDs* fail the first: `get` on one device shows a record without the fields written there.
- *Wholly derived IDs* were built first, and failed the second. The price was thought small, but `set new; mv new bank` on a
  laptop and `set new; mv new shop` on a phone left one record, with the bank's URL and the shop's password.
- *A new ID at the first move* would cut a record off from its history, and from concurrent edits to its old ID.
- *Splitting one ID by following parent links* cannot work after a checkpoint, which forgets the links.
- *Writing each edit to both records* doubles their history and attachments for ever.

So such records, called twins, are joined in the view while neither has moved, and an edit to the joined record writes a key
that ties them. The bytes keep their layout, and an ID from an earlier release has the same first half, so it is a twin too.
Every edit repeats the tie, because the first one may turn out to be held. A purge names every tied ID, even one that the
purging device has forgotten, because another device may still have its history. What remains: if a device edits the
joined record while another renames its twin, they stay one record, with conflicts.

**Spellings are joined in the index, not rewritten.** Migrating stored paths to NFC would be an edit made by every device at
once, and would have to choose between two records that an earlier release kept apart. The path index is keyed by NFC
instead, and an exact spelling wins, so that no script starts to read another record's password.

**Discarding marks, it does not replace.** In W1 <- W2 (held), anything that replaces W2 kills W1 too, so a discard
would have to write W1 again. That copy would conflict with a concurrent edit and bring back a concurrently deleted
record. A mark touches no current value. The price: the discarded write stays in snapshots until a purge.

**A purge is not remembered.** Tombstones would grow with every purge. They are not needed, because an edit above a
floor is never in the past of a purge below it, and between checkpoints the floor says who saw what. The exception is
a change carried twice, whose second copy can arrive at any time. Only those leave their ID behind.

**One logical clock per vault.** A purge erases dead writes up to a clock. With a clock per record, an ID that is
used again after a checkpoint starts below that mark, and devices still holding the purge would hide its history.

**The allowance went round by round,** until [it was dropped](old-values.md). Taking the newest old values first would let one script that rewrites a large
note push every old password out. Each field's newest old value is taken before any field's second.

## Wrong guesses
- The first import derived IDs from whole entries, so that two devices importing one file would agree. But listings
  show IDs, and anyone who knew the title and username could have tested password guesses against one. IDs now come
  from path, username and URL, and the fingerprint is a hidden key. It costs 21 bytes a record.
- Undo was to find the replaced value among a change's parents. After a checkpoint the right parent can be gone while
  another still holds an older value of that key, and undo would restore the wrong password. A write now says which
  parent it saw (one byte).
- A record that outlived a purge and also clashed on its path listed a value that could not be chosen. The property
  tests' random histories found it only after 4,075 runs, far more than the 100 of an ordinary test run.

## Speed
Loading 3,000 imported records first took 10.1 ms and allocated 6.0 MB (984a743). The profile put a third of it in
summarizing records, whose scratch list escaped to the heap, and a tenth in searching every change for a purge. One
reused list, a purge being alone in its change, and a short path for one-byte lengths gave 4.1-4.9 ms and 1.3 MB.
The machine was shared and the runs were not alternated, so trust the bytes more than the times.

Twins and spellings made loading a snapshot of 3,000 records slower: 7.0-7.5 ms against 6.0-6.1 ms, in three alternated
runs on a shared machine, and 420 bytes of heap a record against 347. The profile puts 11% of a load in the map of families,
which grows as it is filled, and 4% in checking each path's spelling.

## Can the tests fail?
Six bugs were planted one at a time, and an ordinary test run caught each: no kill through held writes, no floor rule
between checkpoints, no IDs kept for changes carried twice, no kill of a parent that arrives late, a snapshot's dead
marks not merged, and no erasure by a purge.
