# A disk that goes back to 0.7.0 writes over what 0.8.0 had left in its slot

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A laptop is upgraded, and changes a password while the phone is off; `sync` says that it is left for the others. Then its disk is put back to before the upgrade, with the program, and 0.7.0 syncs.
That raises `restored`, and says that it has written over a deposit of which it could not read all. The password is on neither device. If the folder is put back and 0.8.0 syncs first, the password applies.

**Cause.** Edits travel under keys that 0.7.0 ignores, and both releases write to the same slot.

**What could end it.** A slot key that depends on the protocol. Each upgraded device would then have two slots for a week, and would have to read and empty the earlier one. That was not tried.

**What to do.** Upgrade such a disk before it syncs. To go back on purpose, first sync until no edit is local-only.

**No test.** The step that loses the edit is in the earlier release's program.
