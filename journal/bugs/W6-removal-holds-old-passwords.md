# After an upgrade, a removal can hold old passwords that its cut covers

State: open

**Found by** the simulator (`--upgrades`), and traced by a model tester.

**How it shows.** A device that was away while the others upgraded and erased history removes one of them. Passwords of version 1 that it has always shown are then held for good. Reads warn, and nothing is lost.

**Cause.** `tipsToCut` in `internal/replica/oldcuts.go` lists only the last tip of a lineage that also reads unusable checkpoints. `legacy.Merge` reads only active ones, cannot walk back from that tip, and finds that the cut covers nothing.
So the remover's own snapshot turns suspect.

**Tried.** In a trial the cut also listed the ends of each seal and active summary, and no seed of 20 failed. It has not been taken. Letting the merge read unusable summaries would let a thief supply ancestry.

**Test.** `lab/sim/known/cut-tip-out-of-reach.txt`.
