# After `purge --history`, git was given its copy of a replaced token

State: open

The command is mended. An app's purge is not.

**Found by** a model tester, with real git.

**How it showed.** Git has stored a token that the owner also keeps in a record of their own. The owner replaces it there, and purges that record's history. Git went back to its own copy, until the host refused that.

**Cause.** Only the history says that the two records once had one token.

**Fix.** The command finds such copies while the history is there, moves them to the trash after the purge, and says so.

**Not taken.** Deciding when git asks: the vault then looks just as it would had the owner changed a web password for that host, where git's token is the right answer.

**Cost.** One look-up of logins for each purged record that has an address. The library's `PurgeHistory` knows nothing of git, so an app's purge still leaves the copy. So does a crash between the two edits.

**Test.** `TestGitKeepsTheOwnersNewTokenAfterAPurgeOfItsHistory`, which was expected to fail. `TestGitKeepsTheOwnersNewTokenAfterAnAppPurgesItsHistory` still is, and no fix has been tried for it.

**What the fix first broke,** as a model tester found. It trashed git's login for a repository that the owner's record does not answer for. And it failed if the purge named git's copy too, since that changed its version. `git_purged_history.txt` shows both.
