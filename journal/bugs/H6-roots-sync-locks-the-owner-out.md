# Root's `sync` locked the vault's owner out

State: fixed

**Found by** a public bug report about another program, tried by a model.

**How it shows.** After `sudo keystead sync` had brought a purge, `vault.db` belonged to root. `config set` did the same to the settings.

**Cause.** Erasing writes a new file, which belongs to whoever runs the command.

**Fix.** For a user whose new files would not belong to the owner of `vault.db`, the folder is read-only. So root's `backup` and `export` still work, and `sync` and the daemon are refused.

**Not taken.** Giving each new file to the owner: every place that makes a file would have to remember, and root would be changing owners in a folder where another user can swap names. Comparing user IDs alone: on a memory stick, or a share that maps root to nobody, the IDs differ and nothing is at risk.

**Test.** `TestRootOnlyReadsAnotherUsersFolder`, `other_user.txt`.
