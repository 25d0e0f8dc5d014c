# The git helper wrote a token over the owner's record in `git/`

State: fixed

**Found by** a model tester (the fixes to the commands and to purges). Case: `git-store-overwrites-owners-record`.

**How it showed.** The owner kept a web login as `git/forge`. Git stored a token for that host and user, and it replaced the web password.

**Cause.** The fix in W8-git-helper-matching.md stores into the login for that very address, so that another spelling of the host makes
no second record. It took every record under `git/` for one that git had stored. For the same reason a refusal trashed the owner's record.

**Fix.** A record counts as stored by git only if it has the path that git gives to its url and user name. No other is replaced or trashed,
and among equals the stored one is offered first.

**Test.** `git_owners_folder.txt`.

**Cost.** A token that the owner has renamed is no longer replaced or trashed. It is listed as refused, and the next token gets a new record.
