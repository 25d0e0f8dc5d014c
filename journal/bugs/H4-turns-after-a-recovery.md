# H4. Some tangled histories do not end in turns, or end late

State: open

**Found by** the simulator, once its devices took turns (`--turns`) and its excuse for local-only edits was narrowed.

**How it shows.**
- `lab/sim/testdata/turns-after-a-recovery.txt`, shrunk from seed 89, fails 2 seeds of 6. The mailbox holds 48 kB. A recovered device with holes fetches the same pages at each turn and stores none. It never rewrites its slot, so its peer never changes the deposit.
- `--turns --seed 116`: a device still shows an edit as local-only after 12 rounds. Not traced.
- `--seed 414`: a device gives up holes by a checkpoint, and its peer has not fetched the snapshot 17 s later, so five edits stay local-only past the limit. With five more minutes it passes.

**Cause.** Not found. I first took seed 89 for acts that pass the quota. Listing acts in deposits, and giving each peer its own pages, did not cure it.

**Test.** `TestTurnsAfterARecovery`, for the first.

**Not covered.** In `turns` every device takes part and is unlocked, and there are no bundles.
