# No file could be written where links are forbidden, and a killed export could leave plain text

State: fixed

**Found by** a model's reading of what the code assumes of the system (no-file-is-written-without-hard-links), and by an [earlier fix's](S4-secrets-exposed.md) own notes.

**How it showed.** Under Android's policy, `backup`, `export` and `config set` ended in "permission denied". And a kill between two system calls of `export --force` left the passwords under a hidden name.

**Cause.** A file that could be made without a name was assumed to be linkable. To replace another file, it first needed a second name.

**Fix.** An empty file tries the link before anything is written. Copying after a failed link was the other option; it needs twice the room, and by then the old file may be gone.
Plain text that replaces a file now removes the old one and takes its name, so it never has a second. A kill between the two leaves neither, which costs one more export;
backups, which are encrypted and may be the only copy, are still replaced in one step. Systems with no unnamed files must write under some name, so there a kill still leaves one until the next write.
That is a limit. Writing under the final name would leave the same text, looking like a whole export. A second process that tidies up would not outlast a power cut, a pulled stick or a kill of both.
`TestPlainTextHasNoNameWhileItIsWritten` passes with unnamed files, and is expected to fail where links are forbidden.

**Tests.** `TestFilesAreWrittenWhereLinksAreForbidden`, `TestPlainTextReplacesAFileWithoutASecondName`.

**Cost.** Four more system calls for each file; not measured.
