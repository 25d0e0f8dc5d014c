# Judging a run from outside

**Decision.** A run is judged from a compact record of what devices did, by rules written from the promises and not from the sync code.
The checker reimplements no merge, and counts an interrupted wait as a sample. [docs/develop/checker.md](../docs/develop/checker.md) has the rules as
they stand; the readings below say how they got there.

## The problem
The product's own counters cannot be the evidence that it is right. The checker was written from the five promises, the first design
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

It read the project's goals, the first design, the specifications of workloads and commands, `README.md`, and in `docs/` the guide,
`security.md`, `protocol.md`, `records.md` and `lab.md`. After writing its list, it read `docs/develop/checker.md`, this file,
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

## A third blind reading
Another model read the second reader's five changed tests, and decided the rules that it left open. It read the project's goals, the first
design, the specification of workloads, `docs/`, `lab/record` and `lab/checker`, and the library's public declarations. It opened no Go file of the
product, the simulator, the fleet or the liars. A rule stood unless a sound product that follows the documents could fail it.

### When `equivocation` is owed
The old rule wanted it within 5 s of any statement that showed a second branch no longer than the device's own. That covers three cases.

| Whose chain | Verdict | Why |
|---|---|---|
| A third device's | The rule was wrong | The signer could have invented the hash. An alarm on its word would let one device frame another, against `no_false_alarm` |
| The receiver's own | The rule was wrong | It is still one peer's word, and the design wants this alarm "with proof". That word does mean `restored` (`protocol.md`), which is now demanded, unless the backup already held that finding |
| The signer's | **It stands** | The device holds two signatures of one author, with one number and two hashes, or that author's own list of two tips. That is the design's evidence, and "the side that is ahead checks its own hash" |

The third could be argued: the workloads say "first *completed* exchange", and a proof is documented as two revisions. But if the alarm
waits for a fetch, a server that withholds the revisions leaves the owner with `diverged`, "they are merged", about a device that
has itself signed for a second history. A product can do better without accusing anyone falsely, so the rule stays. One record of a
flooded run fails it twice, with alarms 7.5 and 10.2 s after the statement.

Two other options were rejected. Raising the alarm without proof about the receiver's own chain leaves the third-party case. Waiting for both revisions
in every case gives up the third row. Where the alarm does wait, the wait is bounded: `converged` gives the branch 30 s to arrive.

Four demands are new:

- A fork must be flagged at once, even where the alarm waits.
- A longer branch no longer hides a plain divergence in the same statement.
- Every branched author in an exchange needs its alarm, not only the first.
- So does any device that stores two revisions with one number. A device that got both from a merged peer had owed nothing. This one ends once their author is removed, which is the remedy.

### An edit that could not be read
A newcomer was admitted by a sponsor that had not heard of a removal. It stored an edit under the new key, could not read it, and
deleted the record. The record came back, and `no_loss` called that a violation. The rule was wrong: the design says that newcomers may lack
keys, and had the deletion held, a password that its author never saw would be gone. The old rule would have passed that loss.

The record does not say what a grant holds, only what its author had seen. So there are three answers.

| The newcomer | When | The earlier value |
|---|---|---|
| lacked the key | the edit follows a removal, and no grant had been written by a device that may have known of both that removal and its admission | must stay (new) |
| had the key | every key that the edit may be under was made for it, or passed on by a device that had it | must go, as before |
| may have had it | otherwise | either |

A seeded device always has the key. Only a grant that is saved with a removal, an edit or a checkpoint counts as making one. Counting every
grant would leave two newcomers that were admitted at once in doubt for good.

The first form of "lacked the key" asked whether the newcomer *held* a grant whose author's *frontier* had both. Small runs that crowd
removals and pairings together showed that to be a wrong guess: acts travel ahead of their parents, so a device grants, and uses a grant, before any frontier shows why.
It now goes by the granter's `membership` findings too.

### Five more faults of the checker
Those runs and some random ones failed five older rules on sound behaviour. All five changes accept what used to be refused, and each has a doctored record.

| The record | Why the product was right | Now |
|---|---|---|
| A device overwrote or deleted a record while a removed device's edit of it was held there. A keep came later, and that edit showed again (four vaults) | A held value is not shown, so nobody replaced it | Either outcome passes, unless the writer cannot have known of the removal, or had a cut that covers the edit, or followed a device that must have kept it |
| A remover knew of an admission only as an act without its parents. The checker called the newcomer suspended, and its applied edits forgeries | A cut lists acts by hash, whatever the frontier | The remover's `membership` finding counts, if it came before the removal and on the same disk. The newcomer then owes all that a survivor does |
| A newcomer was put out before it had fetched its own admission, and its store showed no values | It "neither reads nor writes" until it holds its sponsor's frontier | Other devices' edits are not looked for in that store |
| A suspended device removed a paired one, and only suspended devices took that. The checker put the target out | Paired devices do not listen to a suspended one | A suspended device is no witness to a removal, if a paired one is left |
| Attaching a file failed, because the record's deletion arrived after the lab had chosen it | The record was gone | Excused if the deletion came during that save |

Mending the fourth showed that "it knew that the signer was removed" had depended on the order of the record. With that mended, one run failed in which every device
had applied a removal that was signed ten seconds before its signer's own, and arrived after. Such a removal now counts when announced; one signed afterwards still does not.

### Removed while pairing
The lab removed a newcomer 0.75 s after its admission, and the newcomer raised `removed`, which was true. Both violations came from the record
learning a key only when pairing ends. The key now counts as the newcomer's if the lab removed it, no other device has or claims it, the newcomer names it, and
its sponsor announced admitting it. The pairing's 30 s then end at the removal. One that had already had them still fails, and so does a newcomer that never hears.

### Rules that stand
| Rule | Why |
|---|---|
| `stale` within 30 s of being online | The documents allow three days and no more. The lab's clocks are by then past that, in the failing records by a day or more, so 30 s is grace. A device needs no network to read its clock |
| A paired device's edit is not held | The design defines "held" as a removed device's edit past its cut, and `protocol.md` says that a paired author's applies. Otherwise holding every edit would pass `no_loss` |

The records of the nine full-size workloads pass all these rules.

### The five tests
| Test | Verdict |
|---|---|
| `TestForgeriesAreLogged` | Stricter on every real record, and right. Looser only for a forgery with a named victim, which no liar records |
| "saved but never stored" | As strict. Neither form tried an edit that is stored after its save returns; one now does |
| "current on old word" | Stricter, and five minutes is what `security.md` says |
| "replaced by a held edit" | Right, but **weaker**: its edit could not have applied anyway, so the checker passed its tests with the clause for held edits taken out. A second record now fails then |
| "never online together" | As strict. Its doctored record gained only a harmless warning |

The clean records of "wrong kind" and "a branch that comes back" gained the alarms that the new demand wants. Their doctored details are the same.

## A fourth blind reading
Another model checked the third reading's changes against the project's goals, the first design, the specification of workloads and `docs/`, before it
opened any code of the product. It read `contents.go`, `forks.go`, `sight.go`, `authentic.go`, `forgeries.go`, `converged.go`, and the changed parts of
`replay.go`, `findings.go` and `durable.go`. Each old rule was wrong. Four of the new ones let a doctored fault through, and are now narrower.

| Excuse | The fault that passed | Now |
|---|---|---|
| A removal signed before its signer's own | A device takes it straight from a signer that it knows to be removed, which `protocol.md` forbids. The target was then excused everything | Some other device must have taken it before it knew |
| An edit that may have been held | A device that has only announced the removal fails to replace a value inside the cut. Whether it knew or not, that value showed | The cut counts, if the device held all of it |
| Removed while pairing | A newcomer raises `removed` about a key that its sponsor removed, and never admitted. Both acts are announced with the same two names | A sponsor that is the remover must have announced the key earlier |
| A newcomer that never got the vault | Its store shows some values, and has lost others | Only an empty store is excused |

Each has a doctored record that the wider rule passed. The verdicts on 28 real records are unchanged, among them the ten kept from the third reading.

No fault was found that passes the other five: the wait for both branches, the key that a newcomer lacked, the admission that a remover announced,
the suspended witness, and the attachment whose record was deleted. The last accepts any error in that window, since the record has only its text.

### A run that starved
One random workload failed `converged` 226 times, `no_loss` nine times and `authentic` once. Its processors were full for 48 of 54 s, and a
local save took 2.1 s at the median. Two devices ended with chunks still to fetch, which reads as three lost attachments each, and
connections to a forging relay closed with its forgeries apparently unread. On four cores with time to spare, the same workload and seed passed, with no edit slower than 2.7 s.
No rule was changed for it.

An earlier run of it failed only "three or more always need one entry". A relay counted four forgeries just before the record first lists a device as wanting it, and that device's link is never shown as up.
The record cannot say whether they were read, so that rule may fail a sound device. It stands.

## A fifth blind reading
Five real records were judged from the project's goals, the specification of workloads and `docs/`, with no sight of the product. Two rules were wrong, and three verdicts stand.

| Record | Verdict |
|---|---|
| Every device restored twice; 30 of `converged` in four vaults | The rule. The first restore lost a removal, which came back without its body, so no frontier showed it. The target and the paired devices announced it. The checker forgot that at the second restore, though every backup was 1.5 s newer. It now follows the last disk back through its backups |
| A relay tampered for 5 s; 261 logged, 323 owed | The rule. `security.md` promises a count every ten seconds. Four of the relay's five devices were killed 8 or 9 s in, and the fifth logged 241 at 10.4 s. A device that dies within 10 s of a batch now owes no count for it. One that sleeps, pauses or loses its network still does |
| A mailbox flooded; 14,376 logged, 19,904 owed | Stands. No device was killed. The processors were full for 41 s, and devices hung up on that mailbox nine times, probably with forgeries unread. The record cannot show that. Another run of the workload passed |
| A relay flooded 2,688 times, and one forged four times; nothing logged | The product, both times. Each relay forged only around pairings, and the product did not then log forged pairing messages. In the second, the sponsor's link does show as up, from 3.2 s; a pairing of 90 ms is shorter than the sampling of links |

Two changes were turned down. Counting any device that raises `removed` as out would have let it excuse itself for a removal that no disk kept.
Excusing a device that hangs up on a flood would let it log almost nothing, by hanging up often.

Of 17 real records, only the first two above changed their verdict.

The test "a removal that outlives its signer's" said that it restored a device to before a removal, but dated the backup after it. It passed only
because any restore made the checker forget. The backup now has the earlier date.
