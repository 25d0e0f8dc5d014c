# A failed export deleted or spoilt the last one

State: fixed

**Found by** model testers.

**How it showed.** A kill of `export --force` left neither file. A full disk during `--split --force` left a new first part beside an old second, with a record in neither. A smaller export left the old second part unnamed. On a memory stick a kill left plain text in a hidden file.

**Cause.** Plain text removed the old file first, so that the new one never had a hidden name. Parts were replaced in turn, and only up to the new count.

**Fix.** Every file is replaced by one rename, from a visible name. With `--split --force` all parts are written and flushed as `NAME.keystead-new`, then renamed. A kill in between leaves such a name, of which `import` warns. A further part is [named and left](split-export-deletes-numbered-copies.md).
An ID and a count inside each part would also catch parts mixed by hand, but earlier releases refuse JSON with an unknown key; it was not built. Refusing plain formats where files need names would end them on macOS and Windows.

**Tests.** `failed_writes.txt` failed before. `TestAFailedSeriesLeavesTheEarlierOneWhole`, `TestCommandsReplacePlainTextInOneStepAndHideNone`, `TestPlainTextHasNoNameOrAVisibleOneWhileItIsWritten`.

**Cost.** Room for both whole exports. On Linux too, a kill between two system calls can now leave the new plain text under a visible second name, until the next write to that folder.
