# Rare failures of the simulator that have no holes

State: open

**Found by** the simulator, in the sweeps for [erasing too early](S1-after-erasing-too-early.md). Each fails as often without that fix. None loses an edit. I tried no fix. A third, `--thieves` 41715, [is fixed](H4-newcomer-signs-before-it-grants.md).

Default seed 930395 converges in 33 s and not 30, on four slow links. Shrunk, it fails 1 seed of 30 without the fix.
Default seed 941471 (`converge`) is not diagnosed. It and 930395 have since stopped failing, probably only because timings shifted.
`--thieves` 42507, `--tangles` 31437 and default seed 940143 were [the model's faults](C2-the-model-misjudges-two-tangles.md).

The scenario `stale-mailbox-one-honest-path` fails 10 of 200 seeds, and 9 on 49c67af. In the two that I looked at, devices that start after the victim has gone do not learn of its proof within 30 s. That is not traced.

`--traitor statements,checkpoints --seed 76` fails a narrower form of `revived`. It is not traced, and the check [keeps its wider form](../changed-tests.md#the-mends-and-changes-after-5b4771d) for false checkpoints, so no test shows it.

**Test.** `lab/sim/known/proof-is-not-left-for-others.txt` shows the proof that is late. The two seeds no longer fail, and have none.
