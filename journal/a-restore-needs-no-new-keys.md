# A restore needs no new keys

**The problem.** The alarm `restored`, the manual and the page all said to run `renew`. A renewal removes the old keys. So all that the disk had forgotten became a removed device's work: its edits were held, its pairings suspended and its removals undone.
An earlier study by a model sorted the known losses by cause, and found this advice behind one group of five.

**Is a shared key harmful by itself?** The study put a disk back, edited at once, and never renewed. The device still synced, counted for the others and erased. With `renew --keep-old`, which removes nothing, the lost edit applied and nobody was suspended, in three scripts of five seeds each.
So the removal does the harm. The first script is now the scenario `a-restore-needs-no-new-keys`, and `restored_needs_no_keys.txt` has the same with real commands.

| Option | Verdict |
|---|---|
| Renew, and keep the old keys | It leaves a paired identity that no device has, for which erasing waits |
| Let `forks ack` end the wait for a refill | An owner who clears alarms before he syncs would get old passwords as plain answers |
| **Sync, then acknowledge** | Chosen |

`renew` is now advised only for a copy that is in use, and for keys in other hands. A restored device whose peers are gone removes them, which works offline.

**The price.** If the device saved before it synced, each other device raises `equivocation`, and each needs its own acknowledgement. A renewal ended them all at once, but then needed `devices confirm` on each.
