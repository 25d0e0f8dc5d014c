# No file could be written where links are forbidden, and a killed export could leave plain text

State: fixed

**Found by** a model's reading of what the code assumes of the system (no-file-is-written-without-hard-links), and by an [earlier fix's](S4-secrets-exposed.md) own notes.

**How it showed.** Under Android's policy, `backup`, `export` and `config set` ended in "permission denied". And a kill between two system calls of `export --force` left the passwords under a hidden name.

**Cause.** A file that could be made without a name was assumed to be linkable. To replace another file, it first needed a second name.

**Fix.** An empty file tries the link before anything is written. Copying after a failed link was the other option; it needs twice the room, and by then the old file may be gone.
Plain text that replaced a file then removed the old one first, so as never to have a second name. That could lose both, and [was undone](a-failed-export-spoils-the-last-one.md): the temporary name is now a visible one.

**Tests.** `TestFilesAreWrittenWhereLinksAreForbidden`, `TestPlainTextHasNoNameOrAVisibleOneWhileItIsWritten`.

**Cost.** Four more system calls for each file; not measured.
