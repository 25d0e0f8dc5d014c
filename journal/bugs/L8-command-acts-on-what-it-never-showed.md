# `resolve` and `purge` acted on values that arrived while they asked

State: fixed

**Found by** a model tester (the commands): `resolve-overwrites-newer-password` and `purge-erases-a-record-made-while-it-asks`. A reading added `trash empty`, which erased a record
that was restored, changed and deleted again while it asked.

**How it showed.** A third password that synced in during `resolve`'s question was replaced by the old one that was picked. `purge bank`, meant for the record in the trash, erased a new `bank`.

**Cause.** The answer was sent as a value's ID or a path, and applied to whatever was current by then.

**Fix.** The answer carries the version that was shown. `Resolve` and `PurgeVersions` refuse with `ErrChanged`, and `EmptyTrash` spares the record and goes on. The library, the daemon and `mobile` have all three,
since an app that asks has the same gap. A version now covers held values too. An empty or ambiguous ID, which `held accept` took for the first value, is refused.

`held accept`, `held discard` and `undo` already sent the IDs that they had listed. `rm -r` and `restore` do not ask. `set` prompts for a value but shows none, and replaces what is current when it saves.

**Not chosen.** Saving the picked value as a conflict with the new one: it has the later clock, so `get` would print the old password.

**Tests.** `TestResolveRefusesIfAPasswordArrivesWhileItAsks`, `asked_meanwhile.txt`, and `version_test.go` in `internal/records`.

**Cost.** `purge` needs the passphrase before its question, not after. Two more calls in the library.
