# A recovery or a new paper key forgot to read a removed device's slots

State: fixed

**How it showed.** A phone leaves an edit and is lost. The laptop removes it while the mailboxes are down, and so [has yet to read its slots](a-lost-devices-left-edit-is-never-read.md). A model tester then lost the edit in two ways on the real programs. `get` gave the old password, and exited 0.

1. The laptop is backed up, as its daemon does after any change, and is lost. `recover --backup` did not read the phone's slots, though it does from a backup that is older than the removal.
2. The owner runs `paper-key replace`. It went ahead with no warning, and the old vault never syncs again.

**Cause.** The list of slots to read is in the device's own state. A backup's is dropped as untrusted, and a new vault has none. Pairing again and `devices retire` already heeded the list.

**Fix.** A recovery takes over the entries for removed devices, with their link keys from the roster (`RecallRemoved`). They include what was already taken, so nothing is held twice. A false list can only bring held copies of what those devices signed.
`paper-key replace` syncs first while any entry is unread, even with no peer left, and refuses if one still is. With `--no-sync` it warns, and its last sync of the old vault still reads what it can.

**Tests.** The scenario `a-rescue-reads-what-its-writer-had-yet-to` and `TestAMoveWaitsForARemovedDevicesSlots` failed without the fix.
