# Git was denied a valid token

State: fixed

**Found by** a model tester (clients and connectors), on the real programs.

**How it showed.** One refused web password hid all of the owner's logins for the host. An expired token hid a valid one. Of two tokens in conflict, the lasting one had the other's expiry.
`https://host:443` missed `https://host`, as did Unicode, a missing scheme and a stray `%`. `acme/app` missed `acme/app.git`.

**Cause.** The first was meant to spare tries. The choice came before the test of expiry. Fields merge one by one. The helper had its own parser of addresses, behind a search for text.

**Fix.** Only a refused record is withheld, and an expired login comes last. Each [side of a conflict](../sides-of-a-login.md) is a login, and an expiry that was saved with another password does not count.
The helper reads by `Logins`, parses with `internal/vault/site`, and drops a final `.git`.

**Test.** `git_addresses.txt`, `git_devices.txt`, `git_refused.txt`.

**Cost.** With several web passwords for a host that takes none, git fails once for each before it asks.
