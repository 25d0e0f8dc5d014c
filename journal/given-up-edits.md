# How given-up edits come back

**Partly replaced.** Most holes came from erasing on a timeout, which has given way to [erasing by agreement](erasing-by-agreement.md). The code that repairs them stays, [frozen](erasing-by-agreement.md#the-frozen-code).

The rule is in [history](../docs/spec/history.md#gaps-and-holes). The bugs that called for it are [S1](bugs/S1-after-erasing-too-early.md), [its tangles](bugs/S1-tangles-after-the-new-rule.md) and [S3](bugs/S3-purged-value-returns-from-the-attic.md).

**A checkpoint, not copies.** A copy was a new edit, so its writer had to choose what to put in. It could not send what had been purged, and it left out what was held or replaced.
But a value is ended only through the chain of changes after it, and each choice broke some chain. Three special cases had mended three breaks.
Now the device merges the edits as they were signed, and writes a checkpoint. The merge decides, and the snapshot carries only the result, so no purged value is sent again.

[An earlier entry](last-losses.md) had rejected this, since peers could not check such a checkpoint. By now they accept one that lacks fewer edits than they do.
It gives a thief nothing new: the checkpoint says whose edits it took as applied, and falls with them. So the wait for every peer's agreement went too, which a dead peer had made endless.

**Not taken: sending the revisions.** Peers would have to ask for given-up edits for ever, or be told of them by a new message.
**Not taken: merging them into the records at once.** Records would no longer follow from the history and the checkpoints in use.

**What a snapshot must remember meanwhile.** A seeded property test gives up half of some edits, goes on editing, and brings them back in any order, with a checkpoint after each. It found two faults in my first version, which 5,000 simulated thefts had not:
an edit that came back left no blows for parents still to come, and one that was struck lost its keys before it had passed them on. It then passed 20,000 seeds, and runs 300.

**Still copied:** the genuine values of a spoilt snapshot, since they must not wait for a peer that is away, and no checkpoint can be written over open holes.

**Cost.** While other holes are open, or an attachment is awaited, the edits wait for the checkpoint: up to a week. The device shows a local-only edit meanwhile. The owner gets no notice when they return.
A snapshot that lacks edits keeps 28 bytes for each record purged since. No header changed. Speed was not measured; a vault that has given nothing up does no new work but one pass over its history when it checks a checkpoint.
