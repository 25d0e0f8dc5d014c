# Git stored an old token over a new one, and trashed newer ones

State: fixed

**Found by** a model tester (clients and connectors), on the real programs.

**How it showed.** Git hands a login to `store` after every use. If the vault had changed meanwhile, the old token replaced the new one on every device, was copied to where it outranked the owner's,
lost its expiry, or came back from the trash or the archive. A login with no name was copied even with no race. An `erase` beside a `store` trashed the new token.

**Cause.** The helper took any password but the present one for news, and saved against the version at `store`. It checked one version and then deleted by path.

**Fix.** [Notes of what git has](../git-helper-notes.md). What git only hands back saves nothing, and a new token is saved against the version that git was given. `erase` calls `DeleteVersion`, and leaves a record that has changed since the `get`.
The helper no longer takes anything out of the archive. In doubt it changes no login: a new token gets a new record. A copy that an earlier release made is offered last once the owner has replaced its original.

**Test.** `git_echo.txt`, `git_devices.txt`, `git_addresses.txt`, `TestDeleteAndArchiveRefuseAVersionThatHasChanged`.

**Cost.** Each call writes and flushes one small file. A login that was given out and never came back, as when git was killed, is taken for an echo once more. The helper says so, and names `keystead set`.
