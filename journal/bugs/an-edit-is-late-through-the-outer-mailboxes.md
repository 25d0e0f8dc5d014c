# An edit takes minutes if only the outer mailboxes deliver

State: open

**Found by** a model that [compared the manual's pages](../the-manuals-promises.md). The simulator then showed it.

**How it shows.** No relay delivers, and a vault's first six mailboxes answer and withhold. An edit then takes up to 15 minutes through the next six, or an hour if only one of those is honest. The promise is 30 s.

**Cause.** Withholding looks like a quiet peer, and the outer mailboxes are [only visited](../reach.md).

**Shortened.** It took up to two hours. [Visits now take turns](../reach.md#one-mailbox-in-each-turn), for the same bytes.

**Not tried.** Watching them always. By arithmetic that adds about 90 kB to an idle hour, which passes the budget, and moves the fault to the thirteenth mailbox.

**What to do.** Run `keystead sync` on both devices, which visits them.

**Test.** `lab/sim/known/outer-mailbox-is-late.txt` is expected to fail. The scenario `outer-mailbox-is-read-in-its-turn` holds the 15 minutes and the hour.
