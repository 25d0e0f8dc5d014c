# `export` leaves out a held value that was replaced, with no warning

State: open

**Found by** a model tester, on the real programs, while it checked [the fix that lists such values](a-replaced-held-value-is-listed-nowhere.md).

**How it shows.** A phone saves a password, a peer replaces it, and a laptop that saw neither removes the phone. `history` lists the phone's value as never accepted. An export has neither that old value nor a warning. The vault keeps it.

**Cause.** An export's history has only values that applied, and its warning counts only edits that are still held.

**What would cure it.** Name such values among the export's losses. That was not tried.

**Test.** None yet.
