# Bringing purged records back

The attic holds raw history, because a locked device erases too and cannot tell a purge from another edit. The question is how to get from there to "the record as it stood".
[docs/spec/history.md](../docs/spec/history.md#the-attic) has the rules.

## From the purge's own list, not from a merge

The first design merged the past without its purges. That asks what the vault would be had nobody purged, which is another question: later records reuse what the purge freed.

Replaying each purge's causal past would be right, but erased links keep only same-author parents, so that past cannot always be worked out, and it costs a merge for each purge.
A purge already lists every change that its author had in the record. So all changes go into one pool, and each purge picks its own. The cost is one pass over the attic.

What the list does not say is which writes were dead. A write counts as dead if a listed one descends from it. Only where that line of descent is broken, by a forgotten change, is a
snapshot's word taken. Taking it always let concurrent edits, which the purge never saw, alter the result.

A device that crossed a gap never gets the purge. For it, the first snapshot that has seen a record and lacks it plays the purge's part. A snapshot's claim to have replaced a value is not
believed there, or a false checkpoint could hide one. The price: a password that was overwritten more than ten times while the device was away is offered as if it had been purged.

## Once

The restored record is marked with a hash of the changes that it came from, which is the same on every device and needs no new kind of key. Import's fingerprint would not do: it follows from
the contents, so importing an export blocks the undo. Nor would a plain hash, since a thief knows the change IDs. Hence the HMAC under the paper key.

## A line that needs a snapshot

No revision is "the purged data": one edit or snapshot holds purged and living records alike. To drop history for the sake of the first, something else must hold the second.
Usually that is the checkpoint which the purge caused. If none can be written, the device makes a floor for its own attic. Unlike a checkpoint, that needs nobody's agreement and no attachment.
