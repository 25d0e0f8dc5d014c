# Import named a login after its user's mail host

State: fixed

**Found by** a model tester, who was trying an earlier fix.

**How it showed.** An entry with no title and the address `https://nas.example:8443/login?user=ann@mail.example` took the path `mail.example` from the real login. No release had this.

**Cause.** The host was read from the masked address, where all from a colon to the last `@` counts as a password.

**Fix.** If the two readings differ, a web address or a host with a dot is read as a browser would. The port is left out, since it may begin a password.

**Test.** `TestALoginIsNotNamedAfterWhatFollowsItsHost`.

**Cost.** `https://ann:4711/x@host` with no title is named `ann`.
