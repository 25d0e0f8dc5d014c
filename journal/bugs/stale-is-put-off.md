# Three things put off `stale`

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** There was no warning 60 hours after an always-on device had died; after 20 silent days, if the date had been a year ahead at the pairing; or after ten days of `sync --timeout 8s` beside hung servers.

**Cause.** The 15 hours ran from when a statement was read. A stored date in the future counted as now. Only a round that was over raised the warning.

**Fix.** They run from when it was signed, or the last answer if that is later. A date in the future counts by its distance. Each `sync` raises the warning as it ends.

**Test.** `test/sync_stale_test.go`.

**Cost.** A clock that is put back by over three days makes each peer stale until it answers. A device that never goes online still raises nothing.
