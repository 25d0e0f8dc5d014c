# What a lost device left under keys that its remover never saw was not read

State: fixed

**How it showed.** B takes new keys, by `renew` or `recover --keep-others`. It saves, `sync` says that the edit is left for the others, and B is lost. A has not synced since, and removes B. The edit was never read: `get` exited 0 with the old value, and nothing was held.
The same went for the edit of a lost device that B had paired, and that A never heard of. A model tester saw all three on the real programs. If A synced first, it had the edit.

**Cause.** A remover [reads the removed device's slots](a-lost-devices-left-edit-is-never-read.md), which it found by the link key that it knew. The edit lay in the slot of another key, whose admission was not in A's history.

**Fix** (`vault/mail/heirs.go`, `vault/replica/abandoned_heirs.go`). The head of such a slot has the admissions that lead back to the removed keys. The reader checks those, and calls the keys that they admit the device's heirs, unless the vault has admitted them. An heir's slots count as the removed device's own.
So they are read once, within the same 4,096 revisions and 32 MiB, and only held copies are stored. The heirs are kept in memory, 256 at most, and are found again after a restart. The first false admission ends the search in a letter. No format has changed.

| Option | Verdict |
|---|---|
| Store the admissions | Not built. A thief could fill the roster |
| A reading of its own for each heir | Not built. A thief would get the bounds anew with each key |
| Sync before the removal is signed | Not built. A thief's edits would apply, and a removal cannot wait for a mailbox |
| **Follow the admissions in memory** | Taken. No check of the simulator had to change |

**The price.** The vault has no name for an heir, and a thief could choose any. So its edits are held under the name `unknown`. `held discard --device unknown` takes them, and the removed device's name does not. `devices remove` does not list them, but `sync`, `status` and each read of such a record say that a value is held.

**Not tried.** A chain of admissions that is too long for a head. By reasoning, its slot was still missed. Since 0.9.0 it is [copied, or after a recovery read](a-recovery-misses-devices-that-its-backup-lacks.md).

**Tests.** These scenarios fail without the fix: `a-lost-devices-new-keys-are-read`, `a-lost-devices-recovered-keys-are-read`, `a-lost-devices-newcomer-is-read` and `a-lost-devices-keys-are-followed-twice`.
`TestAnHeirsEditIsHeldAndItsAdmissionIsNotStored`, `TestASoundDevicesNewcomerIsNoHeir` and `TestAForgedAdmissionMakesNoHeir` hold the thief's side.
