# A virtual clock for the library's tests

The tests in `test/` now run on `testing/synctest`, over a network in memory. [The manual](../docs/develop/testing.md) has the rules.

## The problem

About 490 tests ran on the real clock and on loopback, against a product that changes what it does when an answer is late. Twice, CI refused a whole batch of work for one test that failed by chance.
An earlier study by a model paused the test process again and again, as a busy machine would. With pauses of up to 3 s, `TestOneSyncMeetsAStrangerBesideSilentMailboxes` failed 10 runs of 20, since it demands that a bug of timing shows. Another test failed 1 of 45.
The same study wrapped each test in a bubble, one to a process, with streams only: 412 of 492 passed. We did not measure those figures again.

## Options

| Option | Verdict |
|---|---|
| Longer limits, test by test | Done before ([1](bugs/C1-tests-under-a-stall.md), [2](bugs/C1-three-tests-fail-in-a-stall.md)). It cannot help a test that needs something to happen *before* a timer of the product |
| A clock that is passed to every part | Not tried. TLS, QUIC, HTTP, Pebble and `context` have timers of their own |
| Moving the tests to the simulator | It has no real paths, servers or stores, which are what these tests are for |
| **`testing/synctest`, with a network in memory** | Chosen. The product needed one hook for a server's ports, and one for the machine's addresses. Devices already took their dialers as options |

Smaller choices:

- **A network for each test,** where the study had one for the process. Channels and timers belong to one bubble, and ports then do not depend on other tests.
- **A message takes 0.1 ms.** With none, an endless exchange would stop the clock and hang the run, where it now runs into a test's limit. Streams hold their writer back at 1 MiB, and a closed UDP port refuses, as the system's do.
- **A second function for each test,** as in `net/http`, and not a closure. A closure would have indented most of 16,000 lines while others were changing them. A script made the change.
- **`dialBy` also turns datagrams off.** Setting `Dial` alone used to do that. Now that every device starts with `DialUDP` set, datagrams would have gone round a test's firewall.

## What had to change in the product

The clock stands still while any goroutine waits for a mutex. So a lock that is held across a timer or the network is a hang, but only in the runs where someone else then wants it.

| Where | Found by | Now |
|---|---|---|
| One watcher of addresses and sleep served the whole process | The study | Each `paths.Manager` has its own, which ends with it. Fleets give a fixed answer in place of asking the system |
| A mailbox's lock for a box, held while Pebble waits to share a flush | The study | A channel |
| Its lock for the open store, wanted by `Close` during such a wait | 7 tests hung in the first run | A semaphore. What that costs a read was not measured |
| `parallel.Share` waited for its helpers on a `RWMutex`, and one paused to read a changing store again | One of the first seven runs under pauses or on two cores hung | A `WaitGroup` |
| The lock of an observation of the public address | Reading | A channel, which a caller can leave when its context ends |

That one hang in seven showed that repeating is a poor way to find these. So we built the tests once with a patched runtime, which counts the locks that each goroutine holds, and prints every holder at each moment when the clock moves.
Over the whole folder it named those of `crypto/tls` and of the cork beneath it, which only an alert or a key update would contend for; the `sync.Once` that stops a server; a reader's lock while it pauses; and a vault's lock while a test's keystore hangs on purpose.
None has a second taker in these tests, as far as we could read. The patch was a dozen lines, given to `go test -overlay`: a counter in the goroutine, and a loop in `synctestRun`.

Of the 17 tests that failed in the first run, the other ten were the tests' own: seven waited in a `sync.Once`, or slept under the vault's lock; one more blocked in a send; one dialled a real socket; and one never closed a vault.

## Do they still catch their bugs?

We undid 28 fixes and safeguards, one at a time, and ran the test for each five times. Most are from `bugs/`. Where a test missed, we ran it once on the real clock too.

| Part of the harness | What was undone | Failed, of 5 |
|---|---|---|
| Timers in pairing | staying to repeat a refusal; waiting for a sign of the newcomer; 10 s for a sponsor's slot | 5 each |
| A moved wall clock | a code's expiry during sleep | 5 |
| Streams | the check of keys after a renewal; logging a forged pairing message | 5 each |
| Dialers that refuse, hang or lag | trying further servers; naming those that failed; waiting for a needed mailbox; greetings that cross | 5 each |
| A server that answers late | waiting for a busy disk | 5 |
| Datagrams | using them at all; `TCPOnly`; dropping tickets with new keys; flagging a fork before answering | 5 each |
| QUIC | waiting for a configured peer; signals by mailbox | 5 each |
| HTTP | pushes by a holder; pushes for a missing attachment; waiting for a cancelled wake | 5 each |
| HTTPS | remembering a slow publisher | 5 |
| | counting the next fetch from the start of the last | **3**, and 1 of 1 on the real clock. Not traced |
| Files | rewriting the store after a purge | 1 of 1 |
| The real clock | waiting for a checkpoint that was set aside | 5 |
| **Free time** | a wake's deadline, made an hour late | **0**; it hung on the real clock. Now 5 |
| | the gap between pushes | **0**, since 100 edits took no time. Now 5 |
| Weak before too | checking connections that may have died | **0**, and 0 of 1 on the real clock. Now 5, by a case with a relay alone |
| | redialling at once for a `sync` | **0**, and 0 of 1. Now 4, by allowing it only 0.1 s |

Greetings that cross were caught in 2 runs of 10 on the real clock, by [that bug's entry](bugs/W2-an-earlier-lists-mailbox-ends-the-wait.md). Our first try at the missing attachment undid only the number of repeats, which this test does not check on either clock.

Free time loosens a test in two ways. A long wait no longer looks like a hang, so any test now fails after ten minutes on its clock. And work takes no time, so nothing can come between two steps of it:
the test of a reader beside a writer let the writer finish as soon as the reader paused once, and now writes in 50 short runs. We read every sleep and every measured time in the folder for others, but the sample above is 28 tests of about 500.

## What stays on the real clock

Four tests. Two show that a stalled reader does not hold the vault's lock, and would hang if it did. One sleeps under that lock. One is new, and crosses the system's sockets.
Servers in a bubble read connections with a goroutine each, and not with Linux's event loop. The kernel's count of unsent bytes is also absent. Other packages' tests cover both.

## Runs

All were on a machine with a load of 170 to 400 on 32 cores, so the times say little. The pauses lasted up to 3 s and came every 0.5 to 3.5 s. No limit was lengthened.

| The whole folder | Passed | Each took |
|---|---|---|
| Before the change to `parallel.Share`, under pauses or on two cores | One of 7 hung. In the others only a test that reads the source failed, since our copy lacked it | 169 to 212 s |
| After it, under pauses, on three processors | 12 of 12, and 10 of 10 at a later commit | 240 to 314 s |
| On two cores | 4 of 4 | 183 to 198 s |
| With 32 tests at once, on four cores | 2 of 2 | 94 and 99 s |
| With `-race`, as in CI | 1 of 1 | 13 minutes of processor time |

The 152 tests that depend most on the network were also repeated for 14 minutes, with no failure. So few runs still allow a rate of failure of up to one run in ten.

CI now also runs `test/` and the concurrent packages with `-race`. It reported no race in any of them, with or without `-short`. Without `-short` the mailbox's tests took 299 s there, and with it 79, so CI uses `-short` outside `test/`.
One run failed `TestUnknownDeviceIsNotSpared`, in `host/direct`: it sent an offer before the other endpoint had opened its socket. With that opening delayed it failed at once, and it now waits.

## The detector crashed

The next whole run with `-race` ended after 19 s with a segmentation fault inside the detector, under the runtime's `timer.unlockAndRun`. Go 1.26's source gives all the timers of a bubble one context in the detector,
and a goroutine that reads an expired timer's channel runs that timer on its own thread. So two threads can use the one context at once. An open report of Go's, 78156, has the same symptoms.

Each test of `test/` now runs under the detector in a process of its own, with one processor, and the other packages with `-cpu 1`. The detector goes by the order of events, so it needs no second thread, though fewer orders are tried.
