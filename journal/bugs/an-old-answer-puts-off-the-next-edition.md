# A publisher's answer from before a sleep put off the next fetch

State: fixed

**Found by** CI, on a busy machine.

**How it showed.** `TestAPeerIsLookedForOnTheLastEditionOfAListThatWasReplaced` published an edition and moved the clock on by five hours. A device then synced for 30 s without taking the edition.

**Cause.** The wait for the next fetch counted from when an answer was taken. If the clock moved on while one was on its way, as when a laptop sleeps, the old edition passed for fresh for a whole refresh period more.

**Fix.** After a success, the wait counts from when the fetch began.

**What failed.** Load alone did not repeat it: over 400 runs, 12 or 24 at a time on two or three cores, all passed. The cause was found by reading. Forcing that order gives the same failure.

**Test.** `TestAnAnswerFromBeforeASleepDoesNotPutOffTheNextFetch`.

**Cost.** Each period is shorter by the time of one fetch.
