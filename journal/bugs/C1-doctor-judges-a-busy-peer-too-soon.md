# C1. `doctor` fails a peer that is about to answer

State: fixed

**Found by** models that ran the tests on a busy machine: `TestScripts/pairing` failed at its `doctor`, on 49c67af too. Of 12 processes side by side at a load of about 60, 4 or 5 had a failure.

**Cause.** A round ends a few round trips after the servers have answered. On loopback that is a tenth of a second, and a busy daemon takes longer. `doctor` then judged that peer by its last statement, and said that it lacked a revision.

**Fix.** `doctor` waits up to 3 s more while any peer seems to differ. The test is unchanged, and passed in 12 processes of 12, three times each, on eight cores.

**Cost.** `doctor` takes 3 s longer while a peer that lags is away.
