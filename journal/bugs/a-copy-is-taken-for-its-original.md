# A machine that `renew --keep-old` made was taken for its original

State: fixed

**Found by** a model tester.

**How it showed.** After the guide's move to a new machine, the new one trusted a device that a thief had paired through the old. Removing a copy offered to undo what the original had saved, and doubted the devices that it had paired.

**Cause.** `Roster.Folder` followed every renewal, also one that left the old keys in use.

**Fix.** That is now `Ancestry`, which membership and erasing keep. Blame, undo, vouching, hosting and the backup folder use `Machine`, which ends where old keys stayed in use.

| Not taken | Why |
|---|---|
| Changing the function for all 25 callers | A model's study found that `erased-beside-a-late-edit` then raises a false alarm in 10 of 10 seeds. That was not measured again |
| `Roster.Replaced` as it stands | It takes the paper key's recovery of the original for the copy's own end of those keys |
| A signed ID for each machine | A thief copies that too |

**Cost.** A copy no longer deletes its original's old backups once that has retired.

**Test.** `TestACopiedMachineIsNotItsOriginal`, whose four stories failed before.
