# Refusing the crossings that cannot be merged rightly

**Decision.** Two commands wait until every paired device has confirmed an earlier decision, and a held purge is never accepted. That made failures of the model about a tenth as common. It did not end them.

## The problem

[The model of every command](a-model-of-every-command.md) rejected one random script in 7,000, and mending some 25 of those had not moved the rate. Nearly all had a `held accept`, and most a purge that crossed it, a removal or a move.
An earlier study by a model wrote a denser generator, 24 steps on one record. It tried refusals in the test alone: of 70,000 scripts, 47 failed without them and 6 with them. Those two numbers were not measured again.

## What was built

| Command | Refuses while some device has not confirmed |
|---|---|
| `purge --history` | an acceptance, discard, purge or restore from the trash in that record. If the record has discarded values, any edit of it |
| `paper-key replace` | such a decision in any record. `--no-sync` does not wait |
| `held accept`, and choosing a held value | It always refuses a purge. The owner discards that, and purges what he sees now |

A device has **confirmed** an edit once its statement covers that, and this device has all that the statement names. So whatever crossed the edit there is here too, and no removal by that device can hold it.
Nothing new is stored or sent. The decisions are read from the records, in a way that a checkpoint does not change.

A follower's purge is still held, but names nothing. It only tells the owner what to repeat. That removed 371 lines and added 40, which [a patch](../lab/trials/accepting-held-purges.patch) keeps.
The merge still reads the acceptances of purges that earlier releases stored.

## What each step gave

All on the merge alone, with fresh seeds. "Values" counts the kinds `lost`, `unheld`, `unspared`, `revived`, `displaced` and `unpurged`. One script in eight is of the longer kind.

| Code | Scripts | Failed | Values |
|---|--:|--:|--:|
| No held purge is accepted; half of the moves wait | 42,000 | 16 | 9 |
| And `purge --history` waits | 200,000 | 30 | 17 |
| And all moves wait; an unconfirmed removal of a field outlives a purge of the history | 165,000 | 12 | 5 |
| Five more runs, each after some of the mends below | 239,000 | 15 | 10 |
| The last code | 243,000 | 17 | 12 |

The first row was meant to have both waits. A mistake had left that of `purge --history` out, and no test noticed. The model now demands each refusal, and that syncing ends it.
With no move waiting, 8,000 scripts passed on nearly the last code, which is too few to compare. Of 3,000 with every fifth on whole replicas, 20 failed: 19 because the test had left a recovered device's predecessor paired, and [one more](bugs/rare-scripts-that-the-model-rejects.md).

## The mends

- A held copy that a purge of the history had made of the present value is not offered beside its original.
- A checkpoint keeps a discarded value that another device has accepted, since the line to what it replaced leads through it.
- A purge leaves stubs of the reserves that it saw dropped.
- An accepted value ends a reserve that its author had dropped earlier, also after a move.
- A move no longer hides a record that has only reserves, or changes which side of a conflict shows in the trash.
- A follower offers no removal of a field whose record it has purged since.

## Not chosen

| Way | Why not |
|---|---|
| `purge --history` waits for every edit | Changing a password and erasing the old one is its main use, and would need every device |
| `held accept` and `held discard` wait too | The owner settles a record in several steps. What remained crossed unseen, which no device can refuse. Reasoned |
| A snapshot blanks a discarded value, so that no present one is written again | If the held edit came to apply after all, it would remove the field. A thief could use it on any value. Reasoned |
| An acceptance is a plain save | Two devices that accept one value would bring it back after it was replaced, which was a bug once. Reasoned |
| A follower's purge is shown only if the new vault has the record | Built, and taken out: a later follower then brought the record with no word of the purge |

## Wrong guesses

- I looked for unconfirmed purges among the changes. A checkpoint forgets those, so the same command was refused before one and allowed after it. Stubs tell now.
- I expected the mends to reach zero. Each ended its scripts, and the next run found as many of new kinds.

## What is left

[The open bug](bugs/rare-scripts-that-the-model-rejects.md) has it. Sorting it [by cause](causes-of-rejected-scripts.md) has led to a third wait.
