# The git helper gave out and trashed the wrong login

State: fixed

Cases: `W8-git-helper-repeats-refused-password`, `W8-git-helper-trashes-another-repos-token`, `W8-git-helper-trashes-record-named-git`, `S4-git-helper-folds-two-hosts-into-one`.

**Found by** model testers (cli, guards, and clients and connectors, who found the conflict and the order of the owner's logins). A reading found the last two below.

**How it showed.**
- A password went to another host whose name differs by a Greek sigma.
- A login with no user name was sent for ever after it was refused.
- Asked for the host, the helper gave one repository's token, and trashed it when it was refused.
- A record named `git` was trashed, and so was a good token in conflict with the refused one.
- The owner's login for the host came before the owner's login for the repository.
- One repository's refusal trashed the host's token.
- A token stored under another spelling of the host stayed behind the old one.

**Cause.** One test, `fits`, answered three questions: what may be offered, what git may have been given, and what is git's to remove.

**Fix.** gitlogins.go makes one ranked list for the address. `offer` takes the closest that has not been refused, and `store` compares with that one alone.
`erase` trashes only a record that git stored for exactly that address, with no conflict or held edit. Everything else is noted as refused, for that repository, and stays as it is.

**Not taken.** Resolving a conflict to the other token: with three values it drops one unseen, and the owner can see and choose.

**Test.** `git_matching.txt`.

**Cost.** A field of `git/refused logins` may now have a digest of the repository after the record's ID. Earlier releases ignore those. A revoked host token is tried once for each repository, if git sends paths.
