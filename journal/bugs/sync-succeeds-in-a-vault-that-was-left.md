# `sync` succeeded in a vault that the owner had left

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A timer's `sync` warned of the move and exited 0, on a device that would never get another edit.

**Cause.** The verdict counted word of a move, like a held edit, as something that has arrived. The new vault's edits have not.

**Fix.** It is a lack like any other, so `sync` and `doctor` fail until the device follows, or `paper-key stay`.

**Test.** `move_unheard.txt`, which failed before.

**Cost.** A thief's false move makes every `sync` exit 7 until it is taken back. Edits still move.
