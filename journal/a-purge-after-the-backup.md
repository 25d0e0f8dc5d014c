# A purge that the lost device made after its backup

**Problem.** A model tester saw a purged record come back after `recover --backup --keep`, in 5 of 13 histories, with no held purge listed. The lost device had purged it on 0.5.0, after the backup.

**Reproduced** on the real programs, with nine histories for each release that made the purge. Both devices ended alike in all.

| Purged on | The record | Held |
|---|---|---|
| This release | stays purged in all nine, with the doubt `past-cut` | only later edits |
| 0.5.0 | is back in all nine | a delete in five, and none in four |

**Cause.** The recovery removes the lost device as of the backup, so its later purge does not apply. Under 0.5.0 the survivor had already erased that edit. A delete is held in its place only if an edit that applies is missing too.

**Decision.** No change. The survivor raises `contested`, which names `undo --paper`. In the two histories where that was tried, it and `held accept --all` gave both devices what the lost one had.
To hold a delete in the other case too would add to [repair code that is frozen](erasing-by-agreement.md), and nothing is lost meanwhile.
