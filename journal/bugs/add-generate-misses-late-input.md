# `add --generate` ignores a password that reaches its stdin after a second

State: open

**Found by** a reading of the code.

**How it shows.** It refuses to run if stdin has something, which it would ignore. But it waits only a second at a silent pipe, and then saves a generated password with no warning.

**Why it is open.** A pipe that will speak later looks the same as one that never will, as under `ssh` or in CI. Waiting for its end would hang those scripts, and refusing would fail them. Neither was built.
The command saves and prints the generated password that it was asked for.

**Test.** `TestInputThatComesLateIsNoticed`, expected to fail.
