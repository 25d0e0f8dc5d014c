# What a returning device's steps and commits cost

**Decision.** A commit takes the next lease of counters with it, a step checks the store's files only if somebody can rely on it, and some needless work and wakes are gone.
**That saves one commit of a return and about a twentieth of a device's time. It does not show in the time back to current, and the target of 7 s is missed.**

**Problem.** In `offline-week` the processors are full for 30 s, and 99% of the devices are current after 9 to 10 s. A device made 10.5 commits, checked 68 signatures and took 100 steps, 69 of them empty.
A count by hand said that it needs 2 commits and 32 checks, so we expected a third of the time to be there for the taking. That guess was wrong.

## The floor

Work is counted for 70 s from the return, and ordinary edits go on for 40 of those: 0.6 of a device's own, and 3 that it receives. The first column is arithmetic.

| For each device | Ordinary edits | The return's least | Least in all | Measured before |
|---|--:|--:|--:|--:|
| Commits | 3.6 | 2 | 5.6 | 10.5 |
| Checks | 10 | 32 | 42 | 68 |

An edit costs each peer a commit and two checks, and its author five acknowledgements and a receipt. So the gap was under two, where it had looked like five.

## Where the time goes

`--profile` now writes the first 8 s of a return apart, since edits wait only for those. Shares are of the devices' processes. Some rows overlap.

| % | The first 8 s: 2,502 devices on four cores, three runs | All 70 s at full size, one run |
|---|--:|--:|
| Taking input, with its signatures | 12 to 23 | 21 |
| Checking Keystead's signatures | 5 to 13 | 9 |
| Steps, with all in the next three rows | 30 to 34 | 32 |
| Encoding the state, writing it, and the second copy of the head | 7 to 11 | 6 |
| Checks of the store's files | 4 to 5 | 5 |
| Asking every part whether it has work, and when it next will (estimated) | about 7 | about 10 |
| Dials and handshakes | 7 to 14 | 4 |
| The lab: reading status, and unlocking and merging for its edits | 10 to 13 | 8 |
| Go's scheduler and timers; its collector | 3 to 5; up to 5 | 6; 3 |

In one crowd's first 8 s a device took 8.7 steps, 4.2 of them empty, made 2.4 commits and checked 10 signatures. **Nine empty steps in ten come later, when edits no longer wait.**
Kernel profiles showed a fifth in system calls, and next to nothing in page faults.

## Each change by itself

Counts are the simulator's: six devices return, and the mean of 40 seeds. Shares are of three pairs of runs of 1,248 devices, each pair side by side on the same four cores.
Those had all the changes at once, so each share is that of the function which the change touches.

| Change | Before | After |
|---|---|---|
| A commit takes the next lease: commits with no crowd; in one | 5.6; 7.1 | 4.5; 5.8 |
| No step for a wait that holds nothing back, and one for peers' statements that go elsewhere: steps with no crowd; in one | 51.7; 40.2 | 48.5; 39.4 |
| No check of the files for a step that only hears a statement or reads a mailbox, %. Fewer commits are a part of this | 6.2, 5.3, 5.3 | 3.7, 3.9, 3.4 |
| The sweep's question uses the comparison that is remembered for each peer, % | 1.4, 2.0, 1.7 | 0.7, 0.4, 0.5 |
| The keys of slots are kept for the run, % | 0.4, 0.4, 0.6 | 0.1, 0.1, 0.3 |
| Tickets wait 10 s while the processor is behind, % | 1.0, 0.9, 0.7 | 0.5, 0.6, 0.9 |
| The watcher keeps one timer, % | 1.0, 1.0, 0.7 | 0.7, 0.8, 0.5 |
| No list of awaited mailboxes once all have answered, % | 0.4, 0.2, 0.4 | 0.1, 0.1, 0.3 |
| The folder's own mark is read only if it decides something, % | 0.6, 0.5, 0.5 | 0.5, 0.4, 0.4 |

The last four are within the noise. The first two left messages and bytes as they were, and `TestAReturnStaysCheap` holds their counts.

**The lease.** Storing a revision ends the lease, so that a disk from before it meets counters which it never had. The next statement then needed a write of its own: before the greeting, and again before a muster's closing statement.
Taking the lease with the revision leaves the disk as a statement signed at that moment would have, so no new case arises. A device that has not spoken in its run takes none.

**What they cost.** A device whose files were replaced may read mailboxes for longer before it notices. It still notices before it writes, sends anything else, or gives its status. A starved device that is killed may lose 10 s more of tickets.

## All together

The machine's other cores were overloaded, and one build's time varied by half between runs. A build that gets out of the crowd sooner also does more of the later work within the window, as in the third pair.

| Before; after | ms of a device | Commits | p99, s | Violations |
|---|---|---|---|---|
| First pair | 45.7; 43.9 | 6.4; 5.6 | 24.5; 27.0 | none; **5** `converged`, which were not traced |
| Second | 44.3; 43.2 | 6.6; 5.8 | 22.5; 22.0 | none |
| Third | 36.8; 39.4 | 7.3; 7.8 | 13.4; 13.3 | none |

| `bench edit` on that machine, in turn: median ms | Before | After |
|---|---|---|
| 100 records | 17.8, 14.8, 16.6 | 14.9, 15.7, 15.8 |
| 10,000 records | 19.3, 22.3, 19.1 | 16.7, 20.2, 21.5 |

So neither shows a change. One run at full size on a busy host, at `17cee13c`, had all but the change of timers, and the changes of others to messages and paths. It had no violation, a p99 of 11.7 s, 106 steps, 10.2 commits and **84 checks**.

**Why checks rose** is not proved. The part that swings is slots' signatures, of which a device can be shown five in each of six mailboxes. It checked 3.5 in a crowd whose renewals went under the closing statement, which peers hold already.
It checked 22 to 26 with no crowd, and in a starved one. So more vaults have probably signed a fresh statement for their renewals. Side by side on 600 starved devices, `78598021` made 74 checks and `4da884bd` 80: slots 2.8 more, receipts 1.8 and statements 1.3.

## Tried or weighed

| Option | Verdict |
|---|---|
| [No step for a token that has come before](../lab/trials/no-step-for-a-second-token.patch) | one step fewer of 52. It deals the seeds anew: 61.5 kB for 63.6 over 40, but 72.0 over the ten of `TestAReturnStaysCheap`, whose limit is 70. Not worth a change of that test |
| Skip signatures that were checked before | there are few: under 0.7 of 80 with one lying mailbox in 18, in evidence and in overtaken statements. A statement that comes six times is checked once already |
| Check only the last revision of a chain | not built. The others' signatures are stored and passed on, so one bad one would make an honest device look like a forger |
| Write what was only heard after 30 s in a crowd, not 10 | not built. At most one commit, and an edit shown as synced could look local-only again for longer |
| Allow deposits in all mailboxes with one commit | not built. It is up to 1.9 commits, once in a run, but a folder that only reads a mailbox would no longer notice a copy's deposit there |
| Open the tail and the marks without `os.File` | written, and dropped unmeasured: 70 lines of system calls for under 1% by the profile |
| Encode only the mailboxes whose state has changed | not built. About 1%, and a change that was missed would lose state in silence |

## What stands in the way

- **No part is large.** In the first 8 s the machine spent 12.8 ms on each device, a quarter of that in servers. Were all commits, checks of files and empty steps free, that would be about an eighth less, and 7 s needs a quarter.
- What is left there is a handshake or two, a signature's check for each revision and statement, and the letters. Only fewer of those would gain much.
- Of the later commits, 2.3 write what was only heard. Of the later empty steps, about ten are deadlines of the ramp, the hunt and standby that have lost their reason, at 0.1% each.
- Each device's `stall.Meter` times the same queue five times a second in a crowd, which we put at 2 to 3% in the lab. A process with one vault would gain nothing by sharing it.
