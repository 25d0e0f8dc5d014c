# `daemon restart` from another folder leaves no daemon, if a flag has a relative path

State: open

**Found by** a model tester, on the real programs of 0.8.0.

**How it shows.** Write a file `deny` with the line `192.0.2.1`, and start `keystead daemon --serve :7600 --serve-flag=--deny-file=deny` in its folder. Run `keystead daemon restart` in another folder.
The old daemon ends, the new one fails, and the command reports that. From the same folder it works.

**Cause,** by reading. `startDaemon` (`cli/restart.go`) repeats the flags without the old working folder.

**Suggested fix,** not tried. Have the daemon report its working folder with its flags, and start the new one there.

**Test.** `TestRestartFromAnotherFolderKeepsARelativePath`.
