# Short syncs never finished reading a lost device's slot

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A lost device has left 3,000 logins. At 400 kbit/s, eight syncs of 10 s all stopped at the same value, and never reached the last password.

**Cause.** A lost device's revisions never enter the history, so each connection wanted every page again.

**Fix.** [The sweep](../every-device-sweeps.md) stores the names of the pages that it has finished, for all mailboxes together.

**Test.** The scenario `short-syncs-finish-a-sweep` fails without the fix. The tester's script now needs two syncs.
