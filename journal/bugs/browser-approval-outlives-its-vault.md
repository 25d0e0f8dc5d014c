# A browser that was approved for one vault could read the next in that folder

State: fixed

**Found by** a model that drove `keystead browser host` over its pipes.

**How it shows.** Move `vault.db` away and run `init`. `browser list` showed the old browser as approved, and its key got the new vault's logins.
By its source, the unchanged extension would have asked to connect first, since it files its keys by vault.

**Cause.** `browsers.json` belonged to the folder, and named no vault.

**Fix.** Each approval has its vault's ID, and each request is checked against the ID of the daemon that will answer it.

**Test.** `TestAnApprovalIsForOneVault`.
