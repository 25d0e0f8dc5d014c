# An edit takes up to two hours if only the outer mailboxes deliver

State: open

**Found by** a model that [compared the manual's pages](../the-manuals-promises.md). The simulator then showed it.

**How it shows.** No relay delivers, and a vault's first six mailboxes withhold. An edit then takes up to two hours through the next six, where the promise is 30 s.

**Cause.** Withholding looks like a quiet peer, and the outer mailboxes are [visited hourly](../reach.md).

**Not tried.** Watching them always. By arithmetic that adds about 90 kB to an idle hour, which passes the budget, and moves the fault to the thirteenth mailbox.

**What to do.** Run `keystead sync` on both devices, which visits them.

**Test.** `lab/sim/known/outer-mailbox-is-late.txt` is expected to fail. The scenario `outer-mailbox-always-on` holds the two hours.
