# Beside another helper, git's login was trashed, or a purged one came back

State: fixed

**Found by** a model, in a study of public reports about other products, on the real programs. The helper for one address was found earlier, by a reading.

| How it showed | Cause | Fix |
|---|---|---|
| Another helper's bearer token was refused, and Keystead trashed its own login | Since git 2.46 such an `erase` has `credential` and no `password`, which was taken to mean any login | It matches none |
| With `gh auth git-credential` listed later, a purged token was saved again | Any line with the word `git-credential` passed for Keystead's | The program's name counts too. If the last helper is not surely this one, any second helper counts as later |
| The same, if Keystead was set only for one address | Git's query names only the scope that fits best | All helpers are read in the order of the settings, with their resets, and git says of each scope whether it fits |

A password that git marks `ephemeral` is not saved either.

**Not taken.** The study's trial looked for "keystead" anywhere in the line. A wrapper of another name then hides every later helper, and a second vault's helper passes for this one.

**Tests.** `TestALaterHelperBringsNoPurgedTokenBack`, of whose eleven settings seven failed before, and `git_bearer.txt`.
