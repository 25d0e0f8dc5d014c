# A suspended `backup` freezes every other command

State: open

**Found by** a model tester (the command line): `suspended-backup-freezes-daemon`.

**How it shows.** With a daemon running, Control-Z or a stalled disk stops `keystead backup`. `get`, `status` and `lock` then wait, with no word, until it goes on or is killed.

**Cause.** The daemon streams to the client from inside `Vault.Backup`, which holds the vault's lock, and that write has no deadline.

**Tried.** Nothing yet.

**Test.** `TestAStalledBackupDoesNotHoldUpOtherCommands`.
