# A listing showed part of an address's password

State: fixed

**Found by** a model tester (clients and connectors), on the real programs.

**How it showed.** For `mysql://root:a@secret#1@db.example`, `ls` gave the site as `secret`.

**Cause.** `site.Parse` ends a host where a browser does, and `site.Mask` hides up to the last `@`.

**Fix.** A record has no `Site` if masking changes its host.

**Test.** `TestAListedSiteIsNoPartOfAPassword`.

**Cost.** An address with both a port and an `@` in its path is listed with no site.
