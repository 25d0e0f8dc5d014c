# The manual's recipe for autofill offered a login to a look-alike site

State: fixed

**Found by** writing an app from the manual.

**How it shows.** It named `Search`, which matches pieces of text. `bank.example` was offered the login of `firstbank.example`, and `www.firstbank.example` none.

**Cause.** No call took an address.

**Fix.** Package `site` has [the rules](../site-matching.md), for `Logins` in the library, `mobile` and the daemon, and for `search --site`.

**Test.** `TestWhichSiteGetsALogin`, `FuzzGets`, `TestAReaderGivesALoginOnlyToItsSite`, `sites.txt`.
