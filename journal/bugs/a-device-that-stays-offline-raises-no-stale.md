# A device that never goes online raises no `stale`

State: open

**Found by** a reading of the code.

**How it shows.** A device is used for ten days with no `sync` and no daemon. It has heard from no peer in that time, and gives no warning. Its next `sync` raises one.

**Fix.** None was tried.

**Test.** `TestADeviceThatStaysOfflineFindsItsPeerStale`, expected to fail.
