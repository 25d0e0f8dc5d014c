# Word of removals, or a restored reader, displaced a left edit

State: fixed

**Found by** a model's reading, in [the design of the promise](../a-promise-has-room.md#what-can-still-displace-a-promise). A scenario then showed it.

**How it showed.** With a quota of 1 MiB, a backlog of 850 kB was called left. Its author removed five devices on a slow link, and was lost before the new place had the backlog. The reader never got its last edits. With the usual quota that takes some 20 removals beside 15 MiB.

**Cause.** At home, a plan set aside 32 KiB for each removed device, though such word usually takes under 3 kB. That was more than a promise leaves spare, so the plan dropped promised pages.

**Fix** (`exchange/deposit.go`). While a promise stands, no more is set aside than a quarter of the spare, or than that word really takes.

**What failed on the way.** Three removals beside a quota of 256 KiB lost nothing on a fast link, since the new place had it all at once.

**A restored reader** lacked more than the quota, and its promise was then void. Older history took the place of what had been left, which was lost with its author. A promise now also notes where its pages begin, and those stay. The reader holds their edits if their parents never come. Its refill is slower by the room that they take.

**What stays.** [A promise that a kill erases](a-kill-erases-a-fresh-promise.md) protects nothing.

**Tests.** `word-of-removals-drops-no-left-edit` failed 4 seeds of 4 before, and `a-restored-reader-displaces-no-left-edit` 6 of 6. The stored state has one more optional number for each mailbox.
