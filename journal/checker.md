# Judging a run from outside

## The problem
The product's own counters cannot be the evidence that it is right. The checker was written from the five promises, the starting design
and the library's public declarations, without reading the sync, merge or membership code. It has to judge 20,000
devices on 1,000 machines, with clocks that disagree and files that go missing, from at most 60 MB.

## The record
60 MB is 3 KB for each device. Statements outnumber edits by far, and each carries two frontiers.

The lab could have dropped the exchanges that show no fork. They stay, because two rules need them: the second side of
a fork learns of it from a reply that is already merged, and a claim to be current needs some word to have arrived.
Instead each hash is written once in a file, as 48 bits, and a frontier is written as its difference from the device's
last. One function for each event both encodes and decodes, so the directions cannot drift apart. No general encoding
such as CBOR under zstd was measured: a machine with 20 devices flushes a dozen or so events at a time, which we
expected to leave a compressor little to work with.

`BenchmarkFullSize` invents such a run: 15 minutes, 45,000 edits, a flush every 5 s. It came to 2.9 million events in
24.7 MB, 8.5 bytes an event, and took 1.5 s to read and check on a shared 32-core machine. That run is invented, with
vaults of five and no faults; a real one will be larger.

## Decisions
- **A path is not a connection.** If only open connections counted, a device that never redials would owe nothing. So a
  device's first servers count as soon as they are healthy, whether it dials them or not.
- **An interrupted wait is a sample.** Dropping deliveries whose receiver went offline would drop the slow ones most,
  since they are the likeliest to be interrupted. They count for as long as they had lasted, and their number is shown.
- **Ancestry by hash, at the cost of a comparison.** An author with no two revisions of one number is ordered by number.
  Above a branch the chain is split into lanes, and each revision notes its highest ancestor in each.
- **No merge is reimplemented.** The checker does not say which concurrent value should be shown. It demands that all
  devices agree, and that each value is offered or was overwritten by a device that had it.
- **A lost record excuses only its own devices.** They may have acknowledged or written anything in the lost stretch.
  The report lists such gaps, and a cut file with no fault to explain it is a crash.

## What the tests found
Each test tells one story twice, clean and with one detail doctored; the first must pass and the second must fail for
the stated reason. That caught a wrong guess. To avoid demanding a flag on every exchange of one long fork, the first
version skipped a forked exchange if the previous one with that peer was forked too. Two separate forks in a row then
needed only one flag. Now an exchange is skipped only if its fork had begun before the previous exchange.

## Pricing a wake
The targets are for a wake with nothing new, and for a catch-up beyond that. The first figures counted whole online
periods, so they mostly measured floods and other devices' wakes. The lab now samples each device's bytes every second.

Stopping the count when a device is current would flatter it: in `ordinary-day` the median wake spends 21.6 kB in its first
second, and another 2.8 kB in its sixth. From the twelfth second on the median is zero, keep-alives aside, so the count runs
for 10 s more. Background traffic averaged 5 kB a second, which would swamp the result, so disturbed returns are shown apart.
Leaving them out favours small vaults, hence the weighting. It still favours quiet vaults, whose backlogs are small.

One run each, with a tenth of the vaults and edits (2,000 devices, all 150 servers), on a shared machine, without devices' fsync:

| Undisturbed means, by devices in the vault | 2 | 5 | 8 | Reported |
|---|---|---|---|---|
| `ordinary-day`, empty wake | 14.3 kB | 34.5 kB | 66.5 kB | 43.6 kB; whole periods, 118 kB |
| `ordinary-day`, catch-up; missing | one sample | 49.4; 1.0 kB | 138; 7.0 kB (8 samples) | 11.4 times |
| `total-outage`, empty reconnection | 19.8 kB | 51.6 kB | 95.9 kB | |
| `total-outage`, catch-up; missing | 28.4; 1.3 kB | 80.7; 1.2 kB | 145; 1.1 kB | 30.4 times |

Both targets, 16 kB and 1.5 times, are missed. With five devices, an empty wake cost 19 kB on five honest servers, 25 kB
with a direct link too, and 59 kB where a server lied and the device used more than five. After the outage every one of
those devices used more than five. A backlog of a kilobyte or so makes the ratio a measure of fixed costs, and a noisy one.

## Wakes at settling
`wake_to_current_ms` had a p99 of 4.5 s in the full-size `ordinary-day`, and we had guessed at the herd that wakes when the
run settles. Judging the same records again confirmed it:

| Wakes that lacked something | Samples | p50 | p99 | Maximum |
|---|---|---|---|---|
| During the run | 2,632 | 7 ms | 46 ms | 211 ms |
| At settling | 956 | 3.2 s | 5.5 s | 9.5 s |
| Together | 3,588 | 9 ms | 4.5 s | 9.5 s |

The main figure keeps both, since they are all wakes. It had one fault: it ran from when the lab got round to waking a
device, which hid the lab's own queue. It now runs from when the wake was due. The records above predate that.

## What the finer record costs
Sampling bytes each second, with silences, added 114 kB to the 464 kB of a fiftieth of `many-machines` on one machine.
That extrapolates to 6 MB on top of the 32 MB of the 1,000-machine run; its small files will compress somewhat worse.

## A second blind reading
A model that had read the sync core later edited the checker. So another, which had not, first wrote down what each key and
figure must mean, and then held every rule against that.

It read the brief, the starting design, the specifications of workloads and commands, `README.md`, and in `docs/` the guide,
`security.md`, `protocol.md`, `records.md` and `lab.md`. After writing its list, it read `docs/checker.md`, this file,
`changed-tests.md`, the event types and file reader of `lab/record`, and all of `lab/checker` but `scale_test.go`. It opened no Go file of the root,
`internal`, `cmd`, the simulator, the fleet or the liars, and used `keystead-lab` only as a program.

Each case has a doctored record in `excuses_test.go` that the earlier checker passed.

| Key | It used to pass | Why not |
|---|---|---|
| `authentic` | one log entry for a whole lie, such as 243,059 forgeries. The rule for named victims never ran, since no record named one, and is gone | each such delivery must show |
| | any stranger's revision that a newcomer stored while pairing; any hash under a seeded number | nothing forged is applied |
| | a removed device's deletion taking effect; a revision that only another removed device had | held, or rejected |
| | any late edit, if any clock in the vault was ever skewed | only two clocks decide a keep |
| `synced` | a suspended peer's copy; any gap in a newcomer, or in a vault with a checkpoint | another *paired* device has it on disk |
| `fork_flagged` | no `stale` warning ever; no flag after a pause | servers cannot stop that warning |
| `no_false_alarm` | an honest device named beside a guilty one; `removed` on a paired device; unknown kinds | no honest device is accused |
| | any claim after a skew of hours, about a stranger, or from before a newcomer was ready; old word across `advance_clock` | word is fresh for five minutes |
| `converged` | no delivery by mailbox, after any clock change, crash of the mailbox or later removal, or over 64 KiB | seven days, fsync and 16 MiB are documented |
| | a direct link that is not made again; no server in common after a removal | the path existed |
| | any number of missing chunks once one file was destroyed; a file missing after any later edit and a checkpoint | only the destroyed or overwritten are excused |
| `no_loss` | refusing every edit; holding every edit; a replaced value in conflict; a removed device losing its own edits | offline devices still edit, and no removal wipes one |
| `no_crash` | an empty record file with no crash anywhere | |

A lost record now excuses a finding or a stored revision only from the time it was lost.

These excuses stay, since the documents give them:

| Excuse | Source |
|---|---|
| A copy that the lab took away backs `synced` until the origin hears | synced is recomputed from peers' statements (`security.md`) |
| `equivocation` waits for both revisions | it comes with proof (`security.md`), and only the side that is ahead can compare hashes (the design) |
| A `membership` finding shows that a removal by the lab arrived | acts are stored without their parents (`protocol.md`) |
| A path may show two records | a path used again after a delete is a new record (`records.md`) |
| A `split_view` mailbox need not be convicted | some lies may go unproved (`security.md`) |

These rules may ask more than the documents, and are left for another reader:

| Rule | The documents |
|---|---|
| A device that is removed while it pairs fails `no_false_alarm` and `converged`, since the record never learns its key | `removed` means "no longer paired", which is true of it |
| `equivocation` is owed within 5 s of a statement that shows it | the workloads say "first completed exchange"; `lab.md` says that it waits for both revisions |
| `stale` is owed within 30 s (new) | they give three days, and no time to notice |
| A paired device's edit may not be held (new) | `protocol.md` says that it applies, but the workloads accept any "held edit" |

**Figures.** `catch_up_bytes_over_missing` is (bytes − an empty wake) / missing, which is the target as worded. `total-outage` has no
wakes and subtracts an empty reconnection. We suspected that of flattering it: it gives 12.9, and `ordinary-day`'s wakes give 12.1.
`wake_to_current_ms` left out a peer's last second even when it came on that wake, and now counts it. It has no samples for wakes that lacked
nothing, so its percentiles are higher than those of all wakes.

The records of the nine full-size workloads pass the new rules. The deliveries judged in `offline-week` rose from 120,024 to 283,054.

Fifty-one small runs, most of them random, showed four faults in the new rules, now mended: a save may also fail because the lab found
no record, because another deletion came first, or on a newcomer that is not ready; and a starved device leaves a flood unread in
its socket, which is no delivery. They also showed two faults of the product:

- With every server down and the clocks 96 hours on, no device raised `stale` in 134 s.
- A remover that was restored to before its removal took the target's other branch, learnt of the removal again, and applied that branch,
  with an edit made 10 s after the removal. The earlier checker fails this too.
