# The web app overlooked the owner's own servers

State: fixed

**How it showed.** Beside `daemon --serve` with a certificate, `keystead web` warned that a browser could not pair, although one could. It also took that server's name and certificate, which it refuses for a listed server.

**Cause.** It read only the server list.

**Fix.** It reads the servers that devices offer too.

**Test.** `TestTheWebAppKnowsTheOwnersOwnServersToo` failed before the fix.
