# A rewrite of the store that lacked room filled the disk at every open

State: fixed

**Found by** a model tester (a record under load), as a lead.

**Cause.** After erasing, the store is copied to a new file. If that fails it is tried at each open, and each try wrote until the disk was full.

**Fix.** No copy is begun while the disk has less room than the entries alone take. Unused pages are given back as before, and the rewrite follows once there is room.
With just a little more room than that, a try can still fail.

**Test.** `TestScrubBeginsNoCopyThatCannotFit`.

**Cost.** One more walk over the store's pages before a rewrite. Not measured.
