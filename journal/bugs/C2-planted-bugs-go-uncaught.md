# Some planted bugs are no longer caught

State: open

**Found by** the first whole run of `-plant` after this round's fixes. Until then only the bugs' texts had been checked.

**How it shows.** No user sees it. With one of the rules in `lab/sim/planted_uncaught_test.go` taken out, the test that was written for it still passes. So a change that broke such a rule might go unnoticed.

**Cause.** Of 251 planted bugs, besides the 44 rules of the exchange, 40 were not caught by what was on record for them, or had nothing on record. Most had only moved to another seed or scenario.
For the rest, a later fix has probably added a second rule that gives the same result. That was seen only for the two about pairing a folder again, where other conditions now hold its edits.
Four rules of the exchange are no longer needed by their scenarios, in 20 seeds.

**Done.** A scenario that no longer catches its bug is tried with 20 seeds before anything else. "Renewing undoes a removal" now takes out all the conditions, and "retries never slow down" has a new scenario.
Each bug is built in a cache of its own, which is deleted. Before, a run left some 60 MB for each in the user's.

**Tried.** The scenarios with related names, and the tests of the bug's package. For five, also 150 `--tangles` or 250 `--upgrades` seeds. Only one was tried with every scenario.

**Thieves.** In 400 seeds, `--thieves` finds five of the twelve bugs planted in the rules of removal, and is now required to. Scenarios catch the other seven, among them "a removal that does not count does not bind" and the two about `approve`.

**Test.** With `-plant`, each of these is tried with its last catcher, and is expected to pass.
