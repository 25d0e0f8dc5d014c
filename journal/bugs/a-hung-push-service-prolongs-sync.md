# A hung push service keeps `sync` 3 s past its timeout

State: fixed

**Found by** a model's reading, and then shown through the library.

**How it showed.** With a deadline of 1 s, a sync and the close after it took 4.0 s.

**Cause.** Closing gave pushes 3 s of their own, whatever the sync had been given.

**Fix.** Just after a sync has run out of time, they get 0.3 s. The same run then took 1.3 s.

**Test.** `TestAHungServiceDoesNotProlongASyncThatHasTimedOut`, on a fake clock. It uses the new call, so it was not run on the old code.

**Cost.** A push that only begins at the deadline may not leave. The peer then gets the edit at its next sync or push.
