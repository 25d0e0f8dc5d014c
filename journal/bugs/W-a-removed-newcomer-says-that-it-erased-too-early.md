# A newcomer that hears of its sponsor's removal also says that it erased too early

State: open

**Found by** the simulator, in `--tangles` 20258. Seed 20141, which was reported with it, now passes and was not traced.

**How it shows.** A device that does not know of its removal pairs a newcomer, which starts from the remover's checkpoint. When word comes, the newcomer raises `removed`, which is right, and `contested` for erasing too early, though by the simulator's model that checkpoint applies.
It shows in 20 of 60 seeds, only on the device that is out.

**Cause.** Not traced. `reportErased` takes the checkpoint for one that does not apply. Perhaps the newcomer cannot prove that the cut covers it, having only the act and not the history under it. No fix was tried.

**Test.** `lab/sim/known/removed-newcomer-erased-too-early.txt`.
