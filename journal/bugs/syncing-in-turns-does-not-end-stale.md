# Syncing both devices in turns did not end `stale`

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Two devices were off for four days, and then synced in turns with no edit. One still warned after five syncs on each.

**Cause.** Only an echo of a recent statement ends the warning. The first device had written its slot before the second spoke, and saw no reason to write again for an hour.

**Fix.** A device that reads a long silent peer's statement in a mailbox writes its slot again. It does so when that ends the silence, and otherwise at most hourly unless the peer has news.

**Test.** The scenario `turns-end-stale`, and `TestAPeerThatCameAndWentStaysStaleUntilItEchoesSomethingRecent`.

**Cost.** A check-in or two in each mailbox, after three days of silence.
