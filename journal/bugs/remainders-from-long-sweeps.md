# Rare failures of the simulator that have no holes

State: open

**Found by** the simulator, in the sweeps for [erasing too early](S1-after-erasing-too-early.md). Each fails as often without that fix. None loses an edit. A third, `--thieves` 41715, [is fixed](H4-newcomer-signs-before-it-grants.md).

Default seed 930395 converges in 33 s and not 30, on four slow links. Shrunk, it fails 1 seed of 30 without the fix.
Default seed 941471 (`converge`) is not diagnosed. It and 930395 have since stopped failing, probably only because timings shifted.
`--thieves` 42507, `--tangles` 31437 and default seed 940143 were [the model's faults](C2-the-model-misjudges-two-tangles.md).

The proof that was late in `stale-mailbox-one-honest-path` [is fixed](H5-own-edit-waits-for-another-author.md). In seed 14 of 400 that scenario still fails at a later line: a peer takes a second proof from a deposit and does not say so within 30 s, so its author keeps the convicted mailboxes open for that peer. No edit waits.

**Cause.** The peer greets the author, whose live answer goes by a liar and is lost. The author's next deposit has the proof and echoes the greeting. The peer then has its answer and lacks nothing, so it calls no more, and never takes the author to be away.
`mustTell` writes a slot only for a device that is away, or that is here and has not confirmed.

**Tried, and not kept.** Writing the slot also for a device that has answered and is not known to be here. That ends the failure in the test below and in seeds 14 and 1747. It changes when slots are written, and was not swept.

`--traitor statements,checkpoints --seed 76` failed a narrower form of `revived`. That was [the check's fault](../changed-tests.md), and it now passes the narrow form.

**Test.** `TestAProofThatComesInADepositIsAcknowledged` delivers the messages in that order, and passes its check without the echo.
A script was too rare: `stale-mailbox-one-honest-path` showed the open mailboxes in seeds 14 and 1747 of 2,000, and over 50 variants did not make that common.
In seed 1019, which is not traced and has no test, two devices lacked the proof after 30 s. The two default seeds no longer fail.
