# An heir signs for what has rotted

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** One sector of an attachment is zeroed on the NAS, unnoticed. The laptop retires, and is erased with the only good copy. In tests the same held for a damaged edit, and for a file of the attic.

**Cause.** The heir went by its index of what it holds. A device reads its chunks back before it erases its own history, but did not before it let another erase everything.

**Fix** (`replica/retire_copies.go`). When nothing else stands in the way, the heir reads its store, its chunks and its attic. A rotted chunk is then missing, so the leaver sends it and the retiring goes on.
For other damage it does not sign, and `devices confirm` says why.

**The price.** That reading is one step, in which the heir answers nothing else. It was not measured on a large vault.

**Tests.** The three cases of `TestAnHeirSignsOnlyForWhatItCanRead` with "rotted" in their names fail without the fix.
