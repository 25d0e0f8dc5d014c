# A device that follows a new paper key forgets to read a removed device's slots

State: fixed

**How it showed.** A phone leaves an edit and is lost. The laptop removes it while the mailboxes are down, and so has yet to read its slots. A third device runs `paper-key replace --no-sync`.
The mailboxes come back, and the laptop runs `join --follow` before any sync. It says that it brought no value, and `get` exits 0 with the old password. With one `sync` before the `join`, the edit is held.
A model tester showed both on the real programs.

**Cause.** As with [the device that moves](a-recovery-or-move-forgets-unread-slots.md): the list of slots to read is in the old store, which never syncs again. `followTo` does not look at it.

**Why the mover's guard was not used.** `paper-key replace` can refuse, because `--no-sync` overrides that. `join --follow` has no such flag, and a dead mailbox, if it is one of two, keeps the slots unread until they expire.
A refusal would keep the device in a vault whose paper key may be known. A fix has to sync the old vault before it gives way, as the mover does, and settle what happens when that fails.

**Fix** (`moving.go`, `followTo`). A follower with unread slots syncs the old vault first. If they are still unread then, it follows all the same and warns.

**Test.** `TestAFollowerReadsARemovedDevicesSlots` failed without the fix.
