# A start with many missed edits

## The problem

With 1,000 missed edits, 150 ms away, a start takes 1.55 to 1.7 s, and the target is 1.35. Nothing here has changed that yet.
The packets show one round trip for the heads, two to dial a mailbox, and six and a half in which one connection doubles its speed to bring 600 kB.

## The options

In slow start each halving of the bytes saves one round trip. The first three rows are arithmetic.

| Option | Bytes an edit, of 590 | Saves |
|---|---|---|
| Leave out the author, number, parent and body's hash where they follow from the revision before | about 480 | 45 ms |
| And keep one signature a page | about 415 | 75 ms |
| And pad to 128, which would say more of a password's length | about 285 | 160 ms |
| Share the ranges among the three mailboxes that hold the same pages | 590 | up to 240 ms |

So fewer bytes cannot reach the target by themselves, though they would count on a narrow link. They also need more than a codec: a page's size is offered before it is read, so whether a revision can be abridged must be known from the history's index.

**Runs with one signature were therefore not built,** and a measurement bears the arithmetic out. 700 edits have the bytes that 1,000 would have in runs, and 30% fewer signatures. They took 1.48, 1.48 and 1.51 s, beside 1.57, 1.58 and 2.06 for 1,000.
That is 0.09 s of the 0.22 that are needed, for a second kind of stored revision, which proofs, checkpoints and cuts would all have to refuse. Signatures are checked while later pages are on their way.
An import of 2,200 records is two revisions, and a first sync mostly a snapshot, so runs would save them nothing. They would help a narrow link, and a join beside an absent device, whose history is not erased: by 30% of those bytes.

`lab/trials/stripes-across-mailboxes.patch` tries the last. Two versions took 1.69 and 1.67 s, beside 1.73 s without, which is noise: the packets show that neither ever used a second mailbox. The first chose its mailboxes once, probably before their heads had come. The second waits for them to be connected, and nothing dials a leased mailbox until it is asked for a range. The next try should have the scheduler hold those paths. The patch has no tests of its own.
