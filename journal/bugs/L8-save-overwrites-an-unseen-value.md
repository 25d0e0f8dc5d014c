# `edit` overwrote a password that arrived while the editor was open

State: fixed

**Found by** two model testers (the core, and the commands): `edit-overwrites-newer-value-of-twin`.

**How it showed.** On a record that two devices had once created, a save from an older base replaced a newer, synced password with no conflict.

**Cause.** The writes of a change share its parents, and each replaces its key in all of them. The tie between the twins named the newest edit, so the password did too.
The same sharing let a `set` that took over a held path end a held password, and let [an accepted purge](L4-accept-replaces-too-much.md) erase a newer one.

**Fix.** That was the third case, so the rule is in `emit`, through which every draft passes: a write that would kill a live value in a parent that it has not listed gets a change of its own.
`edit` also says so if the record was moved or replaced while the form was open.

**Tests.** `TestSavingAnOldVersionOfTwinsOverwritesNothing`, and [the model](../record-commands.md).

**Cost.** An ordinary edit is still one change, and reads each parent once more. Not measured.
