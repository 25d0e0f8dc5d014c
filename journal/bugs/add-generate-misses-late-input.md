# `add --generate` ignores a password that reaches its stdin after a second

State: open

**Found by** a reading of the code.

**How it shows.** It refuses to run if stdin has something, which it would ignore. But it waits only a second at a silent pipe, and then saves a generated password with no warning.

**Fix.** None was tried.

**Test.** `TestInputThatComesLateIsNoticed`, expected to fail.
