# A newcomer that hears of its sponsor's removal also says that it erased too early

State: fixed

**Found by** the simulator, in `--tangles` 20258. Seed 20141, which was reported with it, now passes and was not traced. The real programs have not been tried.

**How it showed.** A device that does not know of its removal pairs a newcomer, which starts from a checkpoint, and then renews. When word comes, the newcomer raises `removed`, which is right, and `contested` for erasing too early, though that checkpoint applies.

**Cause.** One dismissal brought two removals of the sponsor: its own renewal, and the one that suspends the newcomer. An unpaired device judges by the roster from before the second, so the first counted whenever it came first in the letter.
Its cut names a tip that the newcomer lacks and will never be sent. So nothing proved the sponsor's edits, and the checkpoint over them no longer applied.

**Fix.** `beforeUnpairing` goes back before all the removals against the device that came in that dismissal. It shows what it showed before the word, as it already did with the other order.

**Not taken,** by reasoning. Keeping edits provisional for as long as a device is unpaired would also cover a thief who has nothing to do with its removal. Only silencing the alarm would leave the checkpoint unusable.

**Test.** The scenario `removed-newcomer-erased-too-early`, which failed 20 of 60 seeds and now none. It now also asks for a value.

**Cost.** None known. Nothing that is stored or sent changes.
