# An edit waits if its reader removes the keeper

State: open

**Found by** a scenario that was written with [the keeper](../one-keeper.md), which brought it in.

**How it shows.** A device is 32 KiB or more behind. The laptop keeps that backlog in the mailboxes, and the phone adds an edit, which `sync` calls left. The device that is behind then removes the laptop before it has synced. It does not get the phone's edit until the phone, or another holder, has synced again. Nothing is lost on the phone. The reader knows that it is behind, and its `sync` fails.

**Cause.** The edit builds on revisions that only the laptop's deposit has. Nobody reads a removed device's slot, and its revisions count only with a paired device's pin.

**Not tried.** The reader could fetch those pages, and keep only what the phone's statement leads to by hashes. That is a new way into the history, for a key that a thief may have, and needs a design of its own.

**Test.** `known/keeper-is-removed-by-its-reader`, expected to fail. `keeper-is-removed-by-its-reader-who-waits` holds the safe side.
