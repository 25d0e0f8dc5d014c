# Some planted bugs were no longer caught

State: fixed

**Found by** the first whole run of `-plant` after a long series of fixes. Until then only the bugs' texts had been checked.

**How it showed.** No user saw it. With one of 15 rules taken out, the test that was written for it still passed. So a change that broke such a rule might have gone unnoticed.

**Cause.** Of 251 planted bugs, besides the 44 rules of the exchange, 40 were not caught by what was on record for them. Most had only moved to another seed or scenario.
For the rest, something else had come to give the same result in the old test, which was often a shrunk random script.

**Fix.** Each has a script or a test in which its rule alone decides. None was dropped. The middle column is from reading the code, and was not shown by taking out both.

| Planted bug | What stood in for the rule | Caught by |
|---|---|---|
| recovery spares unknown devices | the sponsor was removed too | `rejoin-after-two-recoveries`, where that is the paper key |
| ended attachment stays local-only | not traced | `own-lost-attachment-is-purged` |
| another's lost attachment is local-only | not traced | `attachment-lost-with-its-author` |
| a sleeper misses a renewal | calls for an absent peer, every 26 s | `sleepers-miss-a-renewal-on-relays`, where two wake 8 s apart |
| a reply passes for word of a removal | not traced | `removed-after-a-reply-in-turns` |
| an attachment goes up for each reader | a narrow link serves one reader anyway | `attachment-goes-up-once-on-a-wide-link` |
| copy of a given-up edit left out | such edits are now merged as signed | `internal/records/late_arrivals_test.go` |
| history of a hole outlives a purge | purge marks, which earlier releases did not write | the same |
| purge of what a missed seal has is forgotten | a missed seal now counts as a hole | the same |
| salvaged value forgets its absent ancestors; hearsay hides a suspect snapshot's value | not traced | the same |
| salvaged values merged only once | only the next snapshot's bytes differ | `internal/replica/lone_rules_test.go` |
| checkpoint waits for an erased seal; locked device silent on doubted values | not traced | the same |
| suspect snapshot merged twice | the checkpoint remembers the purge | its old test, which now also asks what is merged |

Each script caught its bug in every seed tried, 4 for the wide link and 8 for the others, and passes 40 without it. The last nine have Go tests, since the scripts that were tried do not reach them.

**Thieves.** Each of the twelve bugs planted in the rules of removal is caught by a scenario, in 10 seeds of 10. Five of them had only random seeds, and now have `overruling-keeps-no-late-edit` (two),
`thief-renews-and-is-kept-while-suspended`, `erasing-does-not-vouch-for-a-thief` and `thief-cannot-hasten-erasing`. `--thieves` itself still finds only those five, and is required to.

**The run.** A bug that its last catcher misses gets 300 seeds of that scenario, then every scenario, then sweeps. Four more bugs that only a random seed caught have scripts.
Five are caught in at most 2 of a scenario's first 8 seeds, and rest on those 300. The control of the upgrades ran the library's tests, in real time, so a busy machine could have failed it; it no longer does.
Each bug is built in a cache of its own, which is deleted, and the rules of the exchange no longer warm a second one.
At 733aa7c all 297 bugs were caught and the three controls passed, in 112 minutes of processor time on an overloaded machine. The time on an idle one was not measured.

**Tries that failed.**

- Scenarios with related names, the tests of each bug's package, and for some 150 to 400 random seeds. Reading what else gave the result took less time than those sweeps.
- Shrinking a seed that catches a bug. Two shrunk scripts failed without the bug too: the thief's edit had come to share a millisecond with his removal. Run a shrunk script on the sound product before keeping it.
- A thief who has a puppet remove him, to widen his cut. That removal is discredited and binds nothing. The paper key's repeat is the second removal that reaches those two rules.

**Changed tests.** Five entries of `rules` name a new scenario, and their old ones stay as tests. An entry of `rules` now passes if any scenario catches it, once its own has missed it in 300 seeds.
Three bugs moved to tables that Go tests may catch.

**Cost.** None in the product.

## Two more, at a5a4ead

CI's run missed two bugs. Neither is harmless, and each now has a Go test that fails with it by construction.

| Planted bug | Why its scenario passed | Caught by |
|---|---|---|
| broken line leads to another record | a value that was already replaced is guessed only over a record that was never purged (`mayGuess`, 644785e). With both rules out, the scenario fails in 8 seeds of 8 | `internal/records/salvage_test.go`, where the value is salvaged first and replaced later |
| removal ahead of its admission implies no row | the scenario no longer reaches the rule: in 40 seeds, no device came to that try with a removal of a device unknown to it. Which change did that was not traced | `internal/replica/retired_test.go`, where a sleeper is given the removals alone |

A wrong guess about the second: that the try which counts void removals stood in for it. With both out, the scenario still passed 8 seeds.

**Changed tests.** The second was `removal-ahead-of-admission` in `rules`, and has moved to `plantedInReplica`. Both scenarios stay as tests.

**Once more.** The scenario `restored-device-knows-nobody` stopped catching its planted bug, probably once a restored disk [noticed its own deposit sooner](W-a-restored-disk-takes-a-later-deposit-for-its-own.md): in a trace it now calls for that reason.
Sixteen other scripts did not catch it either. `TestADeviceAsksWhoseDepositItHasRead` does, and the scenario stays.
