# After `purge --history`, git was given its copy of a replaced token

State: fixed

**Found by** a model tester, with real git.

**How it showed.** Git has stored a token that the owner also keeps in a record of their own. The owner replaces it there, and purges that record's history. Git went back to its own copy, until the host refused that.

**Cause.** Only the history says that the two records once had one token.

**Fix.** `PurgeHistory` refuses while git's copy has one of the old passwords, and names that copy. That holds for the command, the page and every app, and leaves no moment at which a crash could do harm.

**The first fix,** in 0.7.0, was the command's own: it found such copies, purged, and then moved them to the trash. An app's purge still left the copy, and so did a crash between the two edits.
At first it also trashed git's login for a repository that the owner's record does not answer for, and failed if the purge named git's copy too. That code is gone.

**Not taken.** Deciding when git asks: the vault then looks just as it would had the owner changed a web password for that host, where git's token is the right answer.

**Cost.** One more command for the owner, and one look-up of logins for each purged record that has an address.

**Tests.** `TestGitKeepsTheOwnersNewTokenAfterAnAppPurgesItsHistory`, which was expected to fail, and `git_purged_history.txt`.
