# Secrets stayed open, on the screen or on the disk

State: fixed

Cases: `S4-pager-keeps-daemon-unlocked`, `S4-control-z-echoes-passphrase`, `S4-two-prompts-split-the-passphrase`, `S4-killed-export-leaves-plain-text`.

**Found by** model testers (cli, leads). A reading of the libraries found the two timers.

## A pager stopped auto-lock
Idle time was zero while any call ran, and a call may wait for a person who has left. Now only a call's start and end count as use. When the time is up the
daemon closes to new commands at once. A running call, such as a long import or an `invite`, keeps the keys until it ends; one that is only handing out its result gives them up.
Counting a stream's progress as use, as was suggested, would have left `invite` either holding the vault open or failing.
Tests: `TestAStalledReaderDoesNotPutOffAutoLock`, `TestALongCallKeepsTheKeysForItselfAlone`.

## The passphrase was echoed
A shell turns the echo on when a job stops. The prompt now turns it off again at SIGCONT, and before it shows itself. Ignoring Control-Z would not do: git's stop makes the shell take the terminal back anyway.

Two prompts at once each got some of the letters. They now take turns, by a lock on one byte of `/dev/tty`, chosen by the process group. A lock on the whole file
would join all terminals, and one for each terminal would let a stopped job hang the next command. A holder outside the job is not waited for. Where a device cannot be locked, prompts do not take turns; only Linux was run.
Tests: `TestAPromptHidesAgainAfterAStop`, `TestTwoCommandsTakeTurnsToPrompt`.

## A killed export left plain text
The temporary file had a name from the start, and nothing removed it. On Linux it now has none until it is whole. To replace a file it still needs one, between two system calls, and other systems need one throughout.
So each write also removes the temporary files in its folder that no live writer has locked.
Tests: `TestAKillLeavesNothingOfAnUnfinishedFile`, `TestLeftoversGoAndFilesInUseStay`.

## A pairing code and the clipboard outlasted a sleep
Go's timers stop during sleep. Both now also end by the time of day. The tests move that clock; no machine was suspended.
Tests: `TestACodeExpiresDuringSleep`, `TestTheClipboardsDelayCountsSleep`.

**Cost.** Writing a file lists its folder and flushes once more; not measured. A clock that is set forward ends a code or clears the clipboard early.
