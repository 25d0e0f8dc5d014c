# After `purge --history`, git is given its copy of a replaced token

State: open

**Found by** a model tester, with real git.

**How it shows.** Git has stored a token that the owner also keeps in a record of their own. The owner replaces it there, and purges that record's history. Git goes back to its own copy, until the host refuses that.

**Cause.** Only the history says that the two records once had one token.

**What was considered.** After the purge, the vault looks just as it would had the owner changed a web password for that host, where git's token is the right answer. Preferring the newer record would send the web password there. Telling a purged record by its dates would mistake one whose fields were set one by one. Neither was built. Untried: have the purge itself name other records that still hold a value which it erases.

**Test.** `TestGitKeepsTheOwnersNewTokenAfterAPurgeOfItsHistory`, expected to fail.
