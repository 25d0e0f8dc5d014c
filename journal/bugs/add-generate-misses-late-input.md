# `add --generate` ignores a password that reaches its stdin after a second

State: limit

**Found by** a reading of the code.

**How it shows.** It refuses to run if stdin has something, which it would ignore. But it waits only a second at a silent pipe, and then saves a generated password with no warning.

**Why it is a limit.** However long the command waits, a pipe that will speak later has given the same bytes as one that never will, as under `ssh` or in CI. It could refuse the first only by refusing, or hanging, at every open pipe.

**The safe side.** It does what its flag asks, never over an old record, and prints the password that it saved. It reads nothing, so the late input is still there for the script. Nothing was fixed.

**Test.** `TestASilentPipeIsWaitedForAndThenLeftAlone`, which replaces one that wished for a refusal.

**Second reading.** A model that wrote none of this finds that it is a limit, but narrowly. To refuse each pipe that is still open is not to refuse always, so that half of the argument fails. The other half holds: in both histories the command does what its flag says, replaces nothing, and consumes nothing.
