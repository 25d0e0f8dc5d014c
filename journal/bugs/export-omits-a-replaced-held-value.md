# `export` leaves out a held value that was replaced, with no warning

State: fixed

**Found by** a model tester, on the real programs, while it checked [the fix that lists such values](a-replaced-held-value-is-listed-nowhere.md).

**How it showed.** A phone saves a password, a peer replaces it, and a laptop that saw neither removes the phone. `history` lists the phone's value as never accepted. An export has neither that old value nor a warning. The vault keeps it.

**Cause.** An export's history has only values that applied, and its warning counts only edits that are still held.

**Fix.** `State.OtherPast` lists the old values that never applied, and those that only a reserve still has. A move and an export both take it. An export has each as an earlier version, without the mark.

**Tests.** Those that call `wantOld`, in `seen_test.go`.
