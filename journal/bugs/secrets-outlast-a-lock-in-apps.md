# Secrets stayed in an app's memory after a lock

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it showed.** After `Lock`, `Close` or `Reader.Close` of `mobile`, a password was still in the process's memory. By a reading, the same held for the daemon on Windows.

**Cause.** Go's strings cannot be cleared. The daemon starts itself again with `clobberfree`, and collects at each lock. An app or a Windows process cannot start itself again, and `mobile` did not collect.

**Fix.** Those three calls collect. The setting is linked in, by the variable that the `go` command itself uses for a program's defaults: the Makefile does that for Windows, and the manual's `gomobile` command for apps.

**Test.** `TestAnAppKeepsNoPasswordInMemoryAfterwards` builds an app with the manual's flag, and searches its memory. All three cases failed without the collection. It will fail if a later Go drops that variable. Nothing was run on Windows or a phone.

**Cost.** Two collections at each such call, which were not timed. The copies that an app's own language holds are beyond the library's reach.
