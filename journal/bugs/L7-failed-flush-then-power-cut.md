# A failed flush of a meta page, and then a power cut, damaged the store

State: fixed

**Found by** a reading; [power-cuts.md](../power-cuts.md) listed it as not covered.

**Cause.** When the flush of a meta page fails, bbolt goes on from that page, which Linux still shows. The next transaction writes over
the pages that it freed, while the disk may still have the meta page before, which uses them. A second flush can succeed and write nothing.

**Fix.** After any failed write or flush, the store writes both meta pages again and flushes them before it reuses or punches a page. Until that
succeeds, saves fail. It also writes them again straight after a failure, so that the next process's flush has something to write.

**Test.** `TestNoPageIsReusedWhileAMetaPageIsInDoubt`. It fails the flush through a hook, not a real disk, so the part about Linux's dropped pages rests on a reading.

**Cost.** One more flush, only after a failure. A disk that lies about flushes can still lose writes; the tally now reports those that leave a mixture.
