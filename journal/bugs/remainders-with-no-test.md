# What some fixes left open, and no test showed

State: fixed

**Found by** readings of those fixes. No row is left. The last, a later seal that takes purged values to the attic, is still open, and has [its own file and test](L5-a-later-seal-takes-final-bytes-to-the-attic.md).
