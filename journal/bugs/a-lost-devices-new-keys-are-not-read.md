# What a lost device left under keys that its remover never saw is not read

State: open

**How it showed.** B takes new keys, by `renew` or `recover --keep-others`. It saves, `sync` says that the edit is left for the others, and B is lost. A has not synced since, and removes B. The edit is never read: `get` exits 0 with the old value, and nothing is held.
The same goes for the edit of a lost device that B had paired, and that A never heard of. A model tester saw all three on the real programs. If A syncs first, it has the edit.

**Cause.** A remover [reads the removed device's slots](a-lost-devices-left-edit-is-never-read.md), which it finds by the link key that it knows. The edit lies in the slot of another key, whose admission is not in A's history.

**Test.** `lab/sim/known/a-lost-devices-new-keys-are-not-read.txt` is expected to fail.
