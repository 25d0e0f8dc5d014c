# A waiting `retire` overrode its cancelling

State: fixed

**Found by** two model testers, with the command and on the page.

**How it showed.** `retire --cancel` said that the device stays. The waiting command asked again within 2 s, and the folder was erased.

**Cause.** Its loop signed a request whenever none stood.

**Fix.** Once it has seen a request stand, it fails if that is gone. The test and the signing are one step.

**Cost.** None.

**Test.** The story "a cancelling ends the wait" of `TestRetiring`.
