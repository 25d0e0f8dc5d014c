# Three rare failures of the simulator that have no holes

State: open

**Found by** the simulator, in the sweeps for [erasing too early](S1-after-erasing-too-early.md). Each fails as often without that fix. None loses an edit. I tried no fix.

| Seed | How it shows | Cause, by a reading of the trace | Script in `lab/sim/known` |
|---|---|---|---|
| `--thieves` 41715 | `granted`: a newcomer signs its hand-over, and leaves another without a key | The hand-over does not wait for a transfer, and grants do | `newcomer-signs-before-it-grants` |
| `--thieves` 42507 | `fork`: one of C's statements raises no `diverged`, though those before it did | Not found. D lacks several removals | `divergence-among-many-removals` |
| `--tangles` 31437 | `revived`: a held password that the owner has accepted is shown | The model's fault. It takes an edit to replace a held value if any of its changes names that one, even for the path alone | `model-accepted-value-is-replaced` |

Default seed 930395 converges in 33 s and not 30, on four slow links. Shrunk, it fails 1 seed of 30 without the fix.
Default seed 940143 (`revived`, also without the fix) looks like the model's fault of 31437. Shrunk, A writes a password while another is held there. A recovery then lifts that one, and A shows both as a conflict,
which is right for a value that it never showed. Why the model takes it for replaced was not traced.
Default seed 941471 (`converge`) is not diagnosed. It and 930395 have since stopped failing, probably only because timings shifted.
