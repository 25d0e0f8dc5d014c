# Pairing a folder again drops its removal of a thief, and hands him the new passwords

State: open

**Found by** a model tester (the guards): `rejoin-gives-thief-the-new-passwords`.

**How it shows.** The laptop removes a stolen phone and changes a password. The thief removes the laptop, and that reaches the NAS first. The laptop's alarm says to pair it again, and the owner does, from the NAS.
The phone is then still paired, and can read the new password among the held values. Neither side mentions the dropped removal. `devices remove phone --paper` on the laptop does work.

**Cause.** `handOver` in `internal/replica/handover.go` drops the folder's removals, and writes its later edits anew under the vault's key, which the phone has.

**Tried.** Nothing yet.

**Test.** `lab/sim/known/rejoin-drops-removal.txt`. It asks that the phone never gets the value; a fix that refuses or warns instead needs another test.
