# A browser never asked the keeper, and was cut off once its servers had left

State: fixed

**Found by** a model, with the real programs and the web app in Chromium ([the last proof](../the-last-proof.md)).

**How it showed.** New volunteers joined a pool, and all the old ones left and stopped. Native devices moved to the new servers.
A browser stayed on its old edition, whether it had been open or not, and its `sync` said that no mailbox answered. Nothing was lost, but it could only be paired again.
That was so in 5 of 5 runs. While one old server with a WebSocket still ran, that handed the edition on.

**Cause.** To keep `net/http`'s client out of the download, the follower skipped the publisher wherever there are no sockets, and nothing took its place.
The keeper allowed other origins, and the manual asked for a certificate, both for a request that no browser made.

**Fix.** `transport.BrowserGet` has the browser fetch the edition. It sets no header, so a keeper needs to answer no preflight. The edition is checked as before.

**Not changed.** A browser posts no proof to the keeper. A proof is in the vault's history, so any other device does. A publisher that is no keeper must send `Access-Control-Allow-Origin` for browsers to read it.

**Test.** `TestABrowserAsksThePublisher`, which failed in Chromium and Firefox without the fix.
