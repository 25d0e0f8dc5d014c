# Three nuisances of git's helper

State: open

**Found by** a model tester, with real git and release 0.8.0. None loses a value or gives one to another site. No fix was tried, for want of time, and the project has no test of them yet.

| How it shows | Cause |
|---|---|
| After fetches that ended in 404, a token that the host refuses once and that is typed again is not saved, once for each such fetch | Git then calls neither `store` nor `erase`, and nothing else lowers the count of `Notes.Gave` |
| A login of git's that the owner has renamed is git's again after an export and an import, so one refusal puts it in the trash | `storedByGit` knows a rename only from the history of the path, which an export drops |
| A refused password is sent once more after `paper-key replace` | A refusal holds its record's version, whose IDs a move renews |
