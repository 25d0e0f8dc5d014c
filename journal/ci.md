# A run of CI that is quick, and does not fail by chance

**Problem.** Three whole runs were lost to one test each, and a run took 22 minutes with warm caches.
All figures here are from a machine of 32 cores with a load of 150 to 680, so only processor times and counts mean much.

## Where the time went

| Step | Cause | Now |
|---|---|---|
| Linters and builds | One after another, each with a long serial end | Side by side, and then the four checks of whole programs |
| `internal/app/page`, 300 to 340 s | Its 25 stories ran one after another, about 12 s each and mostly waiting | Four browsers at once, not two |
| Planted bugs, 530 s | The go command compiles every importer of a changed package. For a bug in `records` that took 84 s of processor time, of which linking is 3 | Only the bug's package is compiled, and linked with the others as they were |

The linker compares a fingerprint of what each package exports, so it refuses a mix that would be wrong, and the whole build is the fallback.
At first 12 of 29 bugs needed that. Eight of them had removed a line, which moves the declarations below. With the lines kept, 56 of 166 did.

Tried and dropped: without inlining a build took a third less, but the simulator ran half as long again. Without optimising as well, builds gained nothing more.

## Failures by chance

The tests on the real clock used to run beside the compiler, which with cold caches spent about 1,000 s of processor time on six earlier releases alone, and beside the simulator.
Now all that can be is compiled first, and the tests that only compute run afterwards.

| Seen | Cause |
|---|---|
| `TestLeavingOnThePage` stood at "Rename heir?" | By a reading, a new device's card moved the button between aiming and clicking. The click was repeated, but the miss had opened a dialog. A page whose button moves showed the same in both browsers, and no longer does |
| Two tests of `host/direct`, at loads of 450 and 600 | They wanted silence for a second, or an answer within 1.2 s, on the real clock. They are on the virtual one now |
| `TestSmallWorkload`, five times: a forgery was not logged | The lab records a crash before it strikes. In the one record that was kept, the device took the forgeries 0.27 s after that, and died with its count |
| The same: no liar was dropped | The disk. On four cores of its own, 2 runs of 3 had none, and an edit took up to 23 s to save. With the stores in memory all 4 had three |
| `TestTheWebApp`: a backup was in doubt | The browser was cleared before a restored laptop had fetched an edit that only the browser had |
| natlab's `one-edits`: the twin was not exposed | The other device had exposed it |
| `TestShortMemoryShedsWhoeverHoldsMost` | It gave its own handshakes 2 s |
| Foreseen | A stopped cluster's port, or one that was picked and closed, could go to another test. In `test/upgrade` that gap could last a whole build |
| Foreseen | Two more users of natlab's meter could count [the kernel's answer to a closed socket](bugs/C1-the-kernel-answers-a-closed-socket.md) |

## What still fails on a starved machine

At loads of 450 to 680, where one step of a device took a second, the fleet's runs missed the promised 30 s in 5 of about 50. Once three forgeries were logged by nobody, and once a light device missed a storm's end.
Two tests of `server` stalled for over 16 s, and met the default limit on a handshake. These limits are the product's own, and were left.

## What CI skips

With its tools installed, only measurements that want a flag, the importer's test of outside samples, and one step of the page that looks inside Firefox.
One test needed 32 bits, and so never ran. `arm-check` now runs it.

## Back under twenty minutes

A run had grown to 1,240 to 1,410 s. In the slowest, builds took 195 s, the programs 199, the real clock 191, the race detector 223, and the computing tests with the planted bugs 602.
The checks of the programs and of races both have long serial ends.

| Change | Why | Measured |
|---|---|---|
| Planted bugs run beside the programs' checks, and the computing tests beside the race detector, both under `nice -n 19` | They fill processors that were idle. The tests on the real clock still run alone | only in whole runs |
| The planted bugs' control no longer runs every scenario and race | `lab/sim/suite` makes the same runs, which its comment puts at over twenty minutes of processor time | The control now takes 67 s on four busy cores |
| `GOGC=400` for the planted bugs' builds | The compiler collects less often | A rebuild from `proto/format` up: 61 s of processor time for 71, one run each |

The catcher of each bug was already tried first, and only 5 of 328 had moved in the last run. Building without inlining was tried again: 45 s for 61, but the simulator ran a quarter longer, so it stays out.
