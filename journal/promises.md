# Checking the promises from outside

## The check of 0.6.0

A model that wrote none of the product made this check on the real programs, at 9b685fe3 and 14b33e86. It found [one fault](#the-fault-that-it-found).
Its scripts are not in this repository. They shared a machine at load averages of up to 200, and each run was made once.

Six devices and up to ten servers each have a network namespace. Clients save and read while those are killed, paused, cut off, and put back to old and to empty disks,
and while servers lie. UDP is on, blocked, turned off, or faulty. Every saved value is unique and all are kept until a purge, so **what a device shows is a set that may only grow.**
The checker needs no model of the merge for that. It caught all of 20 forgeries, in each of two records.

The promises are those of the project's goals, and of the README, security.md and docs/use at 4c087ac0. The counts are of 11 runs at 14b33e86,
with 8,123 saves and 1,142 faults. In five of them, 0.5.0's devices, servers or both were upgraded one by one under that load.

| Promise | Verdict | Cases |
|---|---|---|
| What is called synced is on a peer's disk | held | 1,269 edits, against copies of frozen peers |
| A save outlives a kill or an upgrade, and a synced one its disk. Every earlier value is kept | **broken once** | 144,338 |
| Only what a paired device saved is shown | held | 724,255 values |
| A removed device's later edits are held, and it reads no later edit | held | 3,942 reads |
| No head returns, and no shown value vanishes unheld | **broken by the same value** | 20,077 reads |
| A fork, or a disk that was put back, is flagged by the time the other side's edit shows | held | 36 |
| An edit arrives in 30 s over one good server, while faults go on | held | 474 reads; none was over 2.0 s behind |
| One head within 30 s of the last fault | held | 100; the slowest took 11.3 s |
| One head means the same values, conflicts and held edits | held | 240 |
| A conflict keeps both values, and a replaced one does not return | held | 115,922 |
| If every server answers, `sync` exits 0 only with what the others had left | held | 780 |
| A purged record stays purged; attachments arrive, and exactly | held | 3,310; 22,542 |
| A backup and the paper key bring back every value | held | 11 backups |
| No alarm without a cause; no password in the clear in a log or on a disk; no crash or hang | held | 4,939 statuses; 6,922 files; 16,477 commands |
| Forged data is logged | in part | 1,119 mentions of rejections, not matched to forgeries |
| An upgrade finishes a transfer, pairing, hand-over or refill that 0.5.0 was killed in | held | 24 scripts |
| Pairing a folder again hands over every edit | held | 13 scripts, at both commits |
| `audit` lists what a removed device could read | held | 27 random scripts, at both commits; one listed a safe password too |
| One server that delivers is enough, also on standby after an outage | held | 42 runs of an earlier tester's script |
| Power cuts; wrong clocks; anything that takes days; a thief with a program of his own; 600,000 devices; the size of the anti-rollback state; proofs | not checked | |
| NATs and proxies; the page, the browser, SSH and git helpers; other products' files; installing | not checked | |

Of 14 runs before those, at 9b685fe3, 13 were clean and one was ended by a wrong flag in the script. Another slip there had confirmed no removal, so they seldom erased history.

### The fault that it found

The phone's password is synced to the NAS, which changes it again. The laptop has seen neither, and removes the phone. That password was then in neither `history` nor `held`,
and nothing warned. It showed in one run, and then every time in a short script; 0.5.0 kept it. Earlier checks looked at current values, which were right.
Since 3f1bbf70 `history` lists it. Eight variants of the script then passed, one on a device that was paired after history was erased. `export` still leaves it out, with no warning.

### Many disks put back

Six more runs at 14b33e86 put disks back many times a round, each with the release that it had. One was clean, and none lost a confirmed edit that was checked.

- In four, daemons or servers ended, all within eight seconds, the servers by SIGHUP. The tester's shell probably sent it; that was not shown.
- In one of those, a disk with 0.5.0 was put back among upgraded peers. It exported no record, with warnings, until it was upgraded again. It then had them all.
- In the sixth all had one head, but one edit stayed local-only while every device lacked two pieces of attachments. That fits an attachment that was lost with its disk. It was not traced, and the run ended there.

### The second harness, at a distance

With round trips of up to 600 ms, 18 of 20 fresh seeds were clean: 730101 to 730110, and 944569012 to 944569021. The slowest agreement took 26.7 s. One of two runs with changes of membership was clean.
All three misses were that checker's own.

| Seed | It reported | What happened |
|---|---|---|
| 730104 | a command failed | The harness had frozen its daemon for 12 s, and the command said so after 10 |
| 944569020, 944569023 | a value went backward | A device had slept through a round, and was catching up. The checker knows only one round's states. Against those of the whole run each read went forward, and a forged step back was still caught |

## The lab's own check

The rest of this entry is of earlier releases.

The simulator and the fleet drive the library, and share its authors' idea of what can happen. This check was written by
a model that read the project's goals, the README and the manual, and none of the product's source. It knows only the command
lines of the two programs and the example phone. From the lab it borrows the process that hosts a lying server, and a slow link.
Another model, which had written none of the product, extended it for [version 2](#version-2). It read the source only to
explain failures, and then made five of the fixes itself. A third made [the latest runs](#the-latest-runs), at 05a19c3, and all of them passed.

    go run ./cmd/keystead-lab promises [--seed N] [--out DIR] [--only CHECK]    # Linux, as root; about 4 minutes on 8 cores
    go run ./cmd/keystead-lab promises judge DIR/record.json

It exits 0 only if every check had cases and none failed. Without root it fills no disk and slows no link; that has not been run.

## Method

Seven vaults with 22 devices run two 50 s rounds of load and faults, each followed by a calm. Devices have an unlocked
daemon, a locked one or none, and up to four clients each. With its scripts, a run has about 27,000 commands, 16,000 acknowledged saves and
550 faults: SIGKILL and SIGSTOP of daemons, commands and servers, an outage of every honest server, wiped and restored
mailboxes, a restored folder and disk, a removal, a full disk, and three lying servers. Short scripts follow, for cases
that random faults seldom reach. The seed fixes the choices, but not their interleaving or the devices' keys.

- **"Synced" is tested with the peers frozen first.** Reading `status` and then a peer's disk would let the peer catch up
  in between. So the peers are stopped, the device is asked, and copies of their folders are opened with no network.
  No more saves may be missing than `local_only` counts.
- **"Never backward" needs no model of the merge.** When a device shows one value and later another, the second outranks
  the first. These facts, from all devices, must form no cycle. Heads obey the same rule.
- **A stalled machine is measured.** A heartbeat sleeps and flushes ten times a second. Lateness that its gaps could explain
  is "not checked", which also fails the run. No run had a gap over 0.5 s, at load averages up to 216.
- Two losses are excused: an edit never yet reported synced when its device was removed or its folder replaced, and a
  restored device's edit that ends as held.
- Unit tests doctor a good record in 73 ways, and each must fail its check.
- No fault here excuses `disputed`, not even a restore or a clone: any such alarm in a recorded status counts as false.

It cannot see a missing `fsync`, since a killed process leaves its writes in the page cache. It uses no direct links.

## The latest runs

A model that wrote none of the product, and read none of its source, made these runs at **05a19c3**, as root. Each ran once, and none failed.
They shared 32 cores with each other and with other work: the load average reached 371, with no stall.

| What | Runs | Size | Slowest agreement |
|---|---|---|---|
| This check, seed 101 | all 31 checks held | 26,271 commands, 15,569 acknowledged saves | 2.3 s after a round; 13.6 s in a script (`apart`) |
| This check, seed 102 | all 31 checks held | 26,721 commands, 15,843 acknowledged saves | 5.0 s after a round; 10.0 s in a script (`deeper`) |
| The [second harness](#version-2), seeds 51 to 70 | 20 of 20 | 182,202 commands, 2,308 faults, 79,073 edits due at the end | 15.7 s, of 741 timed |
| Single cases of wrong results, by command | 29 of 29 | | |
| Single cases of slow links, costs in bytes and damaged servers | 17 of 17 | | |
| Three simulator scenarios, three seeds each | 9 of 9 | | 0.2 s |

The last four rows are not in this repository, and were known to the authors of the fixes. The second harness allows three things that it counted:

- 449 edits that their author showed as synced, though it had been removed, ended as held. None was gone.
- Two attachments stayed listed although their bytes had died with their author.
- Of 40 forked mailboxes, 39 were proved. The other (seed 62) went unnoticed, which passes only if one of its two copies took no more than 20 kB.
  That record was not kept, so we do not know whether the lie cost any device anything.

In both runs of this check, the device that is removed under load acknowledged no save afterwards. So only `refused` and the second harness tested such saves.

### The check `apart`

It was added for promises that the manual has made since the runs below. To see whether it can fail, it also ran once on the programs of 05bda3e, from before their fixes.

| Script | At 05bda3e | At 05a19c3 |
|---|---|---|
| A folder and its copy run while their only peer is away. Each gets the other's edit in 30 s, and still counts edits as local-only | **failed**, with a relay and with none | held |
| A suspended device learns so by mailbox, never online with a paired one | **failed** | held |
| A device sleeps through 40 renewals of its only peer, with only a relay or only mailboxes | held | held |
| A disk is restored to before its peer's recovery, and the mailboxes are empty | held | held |
| Each of three mailboxes in turn withholds during a recovery, with no relay. The removed devices hear in 30 s | held | held |

So the last three test their promise, but do not reach the faults that were fixed; only the simulator does.
While it was written it ran twice more, on programs from just before 05a19c3. The first of those failed `available` by the script's own fault: it had not recorded the
suspension, so the right refusal of `sync` on that device had no cause in the record.

Rows 81 to 90 of [the promises](#the-promises) are the new ones. Every row there that says "not checked" still is, and no trial marked "once" was repeated.
The [gaps](#gaps) remain too, above all power loss and anything that takes days.

## Version 2

Eight checks were added. Every call in them also feeds `genuine`, `forward`, `no-false-alarm`, `available` and `secret`.

| Check | What it does |
|---|---|
| `slow` | A phone at 150 ms and 256 kbit/s sends or receives 512 KiB, with a relay or none. The link breaks and the daemon is killed. Passwords must cross each way in 30 s meanwhile |
| `rejoin` | Pairs again a removed folder that has the only copy of a third device's edit, with and without purges on both sides; a suspended one; and one that turns up after a recovery from a backup |
| `renew` | The guide's move to a new machine, in which any alarm is false; and a restored disk whose alarms must end |
| `old` | A disk or a backup from before four purges and a removal returns to empty mailboxes, and edits at once |
| `purge` | The purger is killed while a device is away. One device makes the purge final, and another undoes it, attachment and all |
| `push` | A service fails, loses, alters and repeats pushes to the example phone. One is only a hint, and one comes with every server dead |
| `lists` | All servers die and a new key publishes others; a sleeper cannot reach the publisher; the owner moves the vault; four false editions |
| `churn` | Devices renew, recover, purge, crash and are paired again in the seed's order, while the others write and servers fail |

None of the eight found a fault in the product. The faults came from the older scripts, and from a second harness that is
not in this repository: it runs three vaults for 90 s behind proxies that cut, freeze and slow each path.

| | What broke | Cause | Now |
|---|---|---|---|
| K | With one server working and the rest silent, six devices took 44 s to agree, and five took 31 s | A link that had once failed went behind every silent one, and each of those cost up to 16 s | `one-mailbox-among-silent-paths.txt` failed 22 of 40 seeds, and passes 80. Others' changes to the exchange did part of that |
| L | An attachment was lost with its author's disk or removal. `sync` exited 7 on every device for ever, even once it was removed, and that author's later attachments stayed local-only | The record's history named its chunks, and a peer's gap never closed | fixed: `lost-attachment-removed.txt`, `attachment-after-a-lost-one.txt`. Until the owner removes it, `export` still refuses |
| M | The same for a removed device's held attachment, which could not be removed | Every checkpoint named it | fixed: `lost-attachment-held.txt` |
| N | A lasting `contested` alarm, with no cause | A restored device got a removal before the history that it cuts, and signed a late keep for old edits | fixed by the history's author; the scenario had failed 17 of 30 seeds |
| O | An idle original never got its running copy's edit | It calls once, and the copy's echo cancelled the answer | fixed. The simulator shows only the lost call, as 2 s of delay: `original-calls-once.txt` |
| P | `join` never ended in a busy vault with a lost attachment | The newcomer waited to fall idle | fixed: `join-beside-lost-attachment.txt` |
| Q | While a restored device was being refilled, five values that it had shown turned held. They applied again within 10 s, and nothing was lost | Probably N's: it has a removal before the history that leads to the cut, so the removed device's earlier edits look late | [fixed](last-losses.md#a-removal-ahead-of-its-cut). Not seen in 20 runs at 05a19c3 |

Three things in the check itself changed:

- **An altered proof** had the twentieth byte from its end flipped. That is now often in a part which the proof does not need, so the
  proof was still true. Each signature is now flipped in turn.
- **A split view between two online devices is no longer proved**, since nothing is deposited for a device that is present.
  The script now has a third that sleeps: 20 of 20 were proved. One that woke every 5 s counted as present, and 4 of 10 were not.
- **After 10 s of a calm, the owner removes a lost attachment** of a removed or restored device, as the guide says. The time counts,
  and `saved` allows the loss only if the attachment was never shown as synced.

| Commit | Seed | Commands | Broken |
|---|---|---|---|
| 1c52fa1, the old check | 1 | 22,100 | the altered proof; the split view |
| bb9156d, the new scripts alone | 1 | 5,533 | two faults of those scripts |
| 5ba083c | 2 | 26,237 | the altered proof, under a first repair; the split view |
| 785cade | 3 | 28,966 | L; the split view |
| 785cade, `lies` alone | 3 | 838 | none |
| 217930c with L's fix | 4 | 29,601 | O |
| 64413fb with K's and O's | 5 | | void: the machine's disk filled |
| 7d732e9 | 5 | 24,643 | the split view |
| 9bff218 | 6 | 27,617 | none |
| 9bff218 | 7 | 28,170 | none |
| **e365083** | 8 | 26,960 | none |
| **e365083** | 9 | 28,283 | none |

| The second harness at | Runs | Broken |
|---|---|---|
| 1c52fa1 and bb9156d | 20 | K twice (the second by its likeness, not traced), L three times, M, N; one was void |
| 217930c with L's fix | 4 | none |
| 64413fb, 7d732e9 | 8 | void: a full disk, and then a failed build |
| 7d732e9 | 4 | none |
| 9bff218 | 12 | P. Another waited 45 s for a chunk whose only holder it kept offline; the heads agreed in 0.6 s |
| 8e02362 | 12 | none |
| **e365083** | 20 | **Q**, once |

In the first void run a stopped mailbox died of SIGHUP, when the shell that had started the harness ended. `setsid` prevents that.
The [power-cut rig](../docs/develop/lab.md#power-cuts) passed 30 cuts at bb9156d. A first attempt was void: the rig and the programs were of different commits.
At 8e02362 it failed after 4 cuts, on a connection that it had closed itself, apparently at the fifth. With that race mended, it passed 20 cuts at e365083, that seed among them.

Version 1 once failed `proofs`, when `forks export` exited 6 in a vault with a restored disk. That has not recurred, and its cause is unknown.
The check still asks for a proof of every `equivocation`, though the manual promises one only once both histories have arrived.

## Runs of version 1

| Commit | Seed | Commands | Slowest agreement | Broken |
|---|---|---|---|---|
| 9c380e8 | 1 | 12,835 | 3.2 s | A, C |
| be560e2 | 2 | 14,568 | **none in 60 s** | A, F |
| be560e2 | 3 | 13,898 | 4.7 s | A |
| be560e2 | 4 | 13,186 | 2.4 s | A |
| 1ccb496 | 5 | 12,720 | 3.4 s | D, E, G (scripted from here on) |
| ab5f529 | 6 | 13,810 | 5.6 s | D, E, F, G |
| ab5f529 | 1 | 13,104 | 2.8 s | D, E, F |
| 187cc23 | 7 | 14,053 | 10.9 s | D, E, F, G |
| 9d49731 | 8 | 13,144 | 3.7 s | F |
| 4329743 | 1 | 13,754 | 2.5 s | none |
| cbcdb0d | 1 | 13,367 | 2.9 s | none; I was found beside it, by command |
| 6b3acb9 | 41 | 22,767 | 9.6 s | none; J was found beside it, by command |
| 6b3acb9 | 42 | 21,604 | 11.8 s | none |
| d7a2d9f | 43 | 23,639 | 3.5 s | none |
| 1c0eb2a | 51 | 21,856 | 9.2 s | none |
| 1c0eb2a | 52 | 21,864 | 5.5 s | none |

| | What broke | At 6b3acb9 |
|---|---|---|
| A | A removed device went back to an old password, although its newer one was synced and current on the others. | fixed |
| B | A flipped version byte logged advice to upgrade, under a new reason each time. | reported fixed; not checked again |
| C | With no daemons, a restored device was refilled, and `equivocation` raised, only in the second round. | see below |
| D | `status` counted 0 conflicts and 0 held edits unless a daemon was unlocked. | fixed for conflicts with a passphrase file; otherwise it says `uncounted` |
| E | `recover --backup F --keep-others` removed the device that had written F. | fixed |
| F | After crossed purges (two on one device, one on another), the others wait for ever for a chunk: "to come: 1 piece of attachments". Heads agree and no data is lost. | fixed |
| G | A cloned folder never converged through mailboxes alone, and `renew` refused until it had. | fixed in 4 of 4 vaults |
| H | A device paired by one that was then removed, unknown to the remover, cannot be approved. | the guide now says to pair it again, which works and keeps its edits |
| I | A copied folder and its original, both with daemons running, did not agree within 30 s. | fixed ([how](running-copies.md)): 24 of 24 scripted vaults, and 4 of 4 by command |
| J | A peer flags nothing when a copy branches off more than 8,192 revisions back. They agree, and the copies raise `restored`. | open then. Since 6ceec6f the peer flags `diverged`, but raises no alarm: 2 of 2 runs, [checked again](#after-the-fix-for-j). See [below](#two-running-copies) |

Wrong guesses:

- The first script wanted `equivocation` in the first exchange (C). The promise is that a fork is flagged then, and it
  was, as `diverged`. The script now wants that flag in the first exchange, and the alarm and both edits in the second.
  That asks less than before; the guide now says that refilling with no daemons takes three syncs.
  The peer's alarm has since moved back to its first exchange: see [changed-tests.md](changed-tests.md).
- The first script for F used daemons and passed by luck; with `sync` alone it failed every time. G also passed once by
  luck, and now runs in four vaults.
- A first ten-minute suspension was void, because the stopped daemon was ended early, probably by its shell.

## The last runs of version 1

A model that wrote neither the product nor the check, and read none of the product's source, read the judge and the scripts, and
ran two new seeds once each at 6b3acb9, as root. Both exited 0, with all 22 checks held. The trials by command shared their 8 cores:
the load average reached 130, with no stall. Each pair of figures is for seeds 41 and 42.

| The README's promise | Verdict | Cases, none bad |
|---|---|---|
| Synced only once a peer has it | held, short of power loss | `synced` 296 and 298, with 89 and 94 probes at `local_only` 0; `saved` 2,984 and 2,776 |
| Nothing unsigned is accepted | held for edits | `genuine` 17,174 and 16,067; `removed` 1,350 and 1,306; `refused` 21 each; `detected` 9 each |
| Never backward | held | `forward` 34,280 and 32,483 |
| A fork is flagged in the first exchange | held in the scripts; J broke it until [6ceec6f](#after-the-fix-for-j) | `forks` 15 each; `bundles` 21 each |
| Agreement within 30 s | held | `converge` 41 each, the slowest in 11.8 s; `copies` 96 each, 3.4 s; `deeper` 40 each, 7.8 s; `lies` 32 each, 0.24 s |

`disputed` is in neither record. These runs did not show:

- **A removed device's saves under load.** It acknowledged none after its removal, so only the script `refused` tests that half of `removed`.
- **`equivocation` under load, reliably.** All four restored laptops raised `restored`, but only one of their vaults raised
  `equivocation`. The check does not ask for it there. The scripts ask, and got it.

### By command, at the same commit

Each ran in a network namespace of its own. Their scripts are not in the repository.

| Tried | Result |
|---|---|
| The README, from a fresh clone: the demo and `go test ./...` | both passed |
| "To use it", on terminals, in two namespaces joined by a veth pair | worked with no settings: the devices found each other, and an edit crossed each way |
| A vault written by b13173b: 3,000 records, an attachment, a conflict, a purge, a removal, and a killed daemon's `vault.tail` | the head, export, history, conflicts and trash are identical |
| Its backup and its bundle | the recovered vault gives the same four listings and the attachment; a lagging device gets the same export from the bundle |
| Its mailbox stores, under today's servers, with no relay and no peer running | a lagging device caught up, with no warning. Then one old daemon and two new ones agreed |
| Both relays killed, with six mailboxes listed | a fourth mailbox after 10.5 s; an edit then reached four devices in 0.2 s |
| Two of four devices remove each other unawares | both are removed, all four raise `contested`, and neither reads a later edit. `recover` on a removed one removes the rest |
| A sponsor is killed in the middle of a `join`, and restored to before the pairing | `join` finished 1.7 s after the sponsor's return. All three agreed, and raised `equivocation` |
| The same, but a third device removes the sponsor | `join` finished at once, and the two agreed, with no alarm |
| A device paired by one that was already removed: `approve` if a peer had heard of it, or else pairing again | both work, and its edit is kept |

Smaller things, none of which lost data:

- While `join` waits, `status` on that folder fails after 30 s. [cli.md](../docs/use/cli.md) says that any other command serves the rest after a second.
- `status --json` leaves out `joining` when it is false, though cli.md lists it among the keys that stay.
- A suspended device whose admission the remover had not seen was not told in three rounds of `sync`. It showed itself
  and its removed sponsor as paired, with no alarm, until it was approved.
- Around `renew`, the daemon logs honest mailboxes as "dropped for making no progress or sending bad data".

The first attempts at six of these scripts were void by their own faults: five required the key `joining`, and one answered a prompt wrongly.

### Two running copies

Pair A and B, and copy B's disk. Run daemons on A and B, and make N edits on B. Save one edit on the copy, and start its
daemon too, with `servers-only`. At cbcdb0d, 4 of 6 such runs were still apart after 33 s (I). At 6b3acb9:

| N | Runs | Slowest agreement | The peer, A | B and the copy |
|---|---|---|---|---|
| 10 and 1,200, by `copies` | 24 | 3.4 s | `equivocation`, with a proof | `restored` |
| 5,000 | 1 | 2.5 s | `equivocation`, with a proof | `restored` and `equivocation` |
| 9,500: with relays, with none, and with a purge on the copy | 3 | 0.8 s | **no alarm** | `restored` |

No edit was lost or held. But at 9,500 the peer took the copy's edit in silence (J): in the two runs that looked, `forks` on it was
empty after 32 s, without even `diverged`. All three raised `equivocation`, with a proof, once both copies had edited again and one had run `renew --keep-old`.

The fourth promise wants both devices to flag a fork, and the guide said that the other devices raise `equivocation`. The limits in
the README and security.md said that such a copy is told apart by guesswork, but not that the peers may stay silent.

Since 6ceec6f the peer flags `diverged` there, though still no alarm, and the limits say so. The author of that fix ran the 9,500 edits once
more, and saw the flag; `copy-older-than-trail.txt` failed 100 of 100 seeds before it and passes 300. Of the smaller things above, `joining` is
now always given, and the manual states the first and third. For the third we tried leaving word in the mailboxes, which did nothing: the remover
never stores an admission that a removed device signed, so it has no key to seal it to.

### After the fix for J

Another model, which wrote neither the product nor the check and read none of the product's source, ran seed 43 once at d7a2d9f,
whose programs are those of 6ceec6f. It exited 0, with all 22 checks held, 14,766 acknowledged saves and no `disputed`.
`converge` took at most 3.5 s, `copies` 1.9 s and `deeper` 10.0 s. On 12 cores the load average reached 29, with no stall.
Again the removed device acknowledged no save under load.

It also ran the 9,500 edits twice by command, with no relay, on programs built from 6ceec6f:

| `forks` on the peer was read | Agreement | The peer, A | B and the copy |
|---|---|---|---|
| 32 s after agreement | 0.5 s | `diverged`, no alarm | `restored` |
| before the copy's edit (empty), and straight after agreement | 0.4 s | `diverged`, no alarm | `restored` |

No edit was lost or held, and the three exports were identical. All three raised `equivocation`, with a proof, after further edits and
`renew --keep-old`. That is what security.md says. Two things remain:

- The peer words the flag "as after editing offline", so its user gets no hint of a copy.
- The guide says that "only that device raises an alarm". The original, which has the same identity, raises `restored` too.

The variants with relays and with a purge were not repeated, and the harness has no case beyond 8,192 revisions.

### After the cuts in traffic

Since 02ce64b, devices check in less and make direct links only for a reason. A model that wrote neither the product nor the check ran
seeds 51 and 52 once each at 1c0eb2a, as root. It read a few lines of the product, on `stale` and on prompts. Both runs exited 0, with all
22 checks held. The trials by command shared their 8 cores.

| | Seed 51 | Seed 52 |
|---|---|---|
| Acknowledged saves; faults | 13,778; 342 | 13,827; 358 |
| `saved`; `synced`, and its probes at `local_only` 0 | 2,770; 321, 94 | 2,770; 321, 104 |
| `genuine`; `forward` | 15,973; 32,524 | 16,157; 32,525 |
| `removed`, and saves acknowledged after the removal | 1,238, 0 | 1,202, 3 |
| `no-false-alarm` | 2,667 | 2,499 |
| Slowest `converge`, `copies`, `deeper` | 9.2, 1.1, 8.9 s | 5.5, 1.1, 9.7 s |
| Highest load average; stalls | 76; 0.4 s | 65; none |

The judge sorted by `int(a - b)` of two durations, which overflows on 32 bits. After that was fixed, both records were judged again, with the same verdicts.

Each trial by command had a network namespace of its own. Their scripts are not in the repository.

| Tried | Result |
|---|---|
| One of three mailboxes shows one of three online devices a stale view; 11 runs: with two relays or none, the victim editing or idle, and in 4 with a daemon and honest servers killed | in every run all three raised `server-fault` for that mailbox alone, with a proof that verified with no vault, and left it. It took 6 to 11 s from the victim's edit, or 6 to 8 s from the first hidden one where that came 20 s later. The exports were identical |
| A vault last used four days ago, with every server killed or frozen | the daemon raised `stale` in 10.4 s, and `sync` in 2.1 s. It outlasted SIGKILL, and cleared once the peer was back |
| The same after two days; and after four with 02ce64b | no warning in 35 s, as it should be; and none, which is the bug that was fixed |
| A vault written by 02ce64b: 3,000 records, an attachment, a conflict, a purge, a removal, and a killed daemon's `vault.tail` | the head, export, history, conflicts and trash are identical. Its backup, bundle and mailbox stores work too |
| Old and new daemons together, with 8 kills each of a daemon and a server; then each build pairs a device of the other | five identical exports, with all 24 saves and no alarm |
| Two devices on one network, on the route `relay`; every server is killed, or frozen; then a daemon is killed | they agreed over a direct link each time, in 2.3 s at most |
| A peer restores one trashed record and saves over another while `trash empty` asks | both stay on both devices, and the third is erased |
| A peer saves a path that `edit` has open as new | a conflict, with both values |
| 5,000 bytes at `set`'s prompt; `status` beside `join`; the new exit codes and JSON keys | as the changelog and cli.md say |

For the old vaults, a build with Go's `time.Now` set back wrote the folders, and the unchanged programs opened them.
Two first attempts were void by their scripts' faults: one gave the liar a wrong role, and one did not answer a second prompt.

### Gaps

Neither the check nor these trials cover:

- Power loss, NATs, direct links beyond one local network or beside liars, more than four devices in a vault, or anything that takes days.
- Forged membership changes, or an attacker that holds a device's keys: the stolen and removed devices of
  [security.md](../docs/security.md) run the honest program here. Nor the local eavesdropper, or a seen pairing code.
- A `disputed` alarm with a real cause, a correction, or an `equivocation` without a proof.
- `stale` for an always-on peer, or "current with a peer". `server-reset` is allowed, and was seen, but is not required.
- Every listed server lying at once: `deeper` leaves honest mailboxes further down the list.
- The 30 s limit while edits and faults go on. It is timed from the end of both, though liars continue.
- That each forgery is logged: one logged rejection for a lying server is enough.
- "Synced" for updates and deletes. A probe looks for new paths and the latest attachment.

## The promises

A name in `code` is a check of the harness, as of the last runs. "Once" means tried by command, between 9c380e8 and ab5f529,
and not repeated since, unless a commit is named: so all of those were on version 1. A "goal" is an aim that the project set itself.

| # | Source | Promise | Verdict | Evidence |
|---|---|---|---|---|
| 1 | goal, README | Synced only once a peer has stored it | held | `synced`: about 90 probes a run found `local_only` 0. Power loss not checked |
| 2 | goal | A local-only edit survives a crash | held | `saved`; once, `strace` showed `fdatasync` before "saved" |
| 3 | goal, README | Nothing is accepted that a paired device did not sign | held | `genuine`, `removed`, `refused`, `bundles`. Forged membership changes not checked |
| 4 | goal | Forged or altered data is logged | held | `detected` |
| 5 | goal, README | A head never moves backward | held after A and Q | `forward` |
| 6 | goal, README | A fork is flagged on the first exchange | held after J | `forks`, `bundles`; once over a direct link. Twice at 6ceec6f, 9,500 edits: the peer had `diverged`, in one run read 0.4 s after the copy's start |
| 7 | goal, README | One head within 30 s, also beside liars | held after F and I | `converge`, `identical`, `copies`, `deeper`, `lies` |
| 8 | goal | Catch-up is incremental and bounded; 600,000 reconnect | not checked | needs the fleet |
| 9 | goal, README | A mailbox's split view is proved, and it is left | held | `detected`, `proofs`; a single victim 11 times at 1c0eb2a. Days of lying not checked |
| 10 | goal | Anti-rollback state stays small | not checked | not visible from outside |
| 11 | security | Alarms have real causes; offline editing is none | held | `no-false-alarm`; once, six offline devices |
| 12 | README, guide | A restore or clone raises an alarm, and both sides' edits stay | held, within the stated limit (J) | `detected`, `forks`, `copies`; C. Beyond 8,192 revisions only the copy and its original raise one, and the peer flags `diverged`: twice at 6ceec6f |
| 13 | guide | Proofs verify with no vault and hold no secret | held | `proofs`, `secret` |
| 14 | README, servers | A wiped or restored mailbox is reported and refilled | held | `saved`; once, a lagging device got all 20 edits |
| 15 | README, security | A removed device reads no later edit; its own are held | held | `removed`, `refused`; once, `held accept`, and an offline edit across a key change |
| 16 | guide | Removals show as pending; a suspended device can be approved | held | once at 6b3acb9, and pairing again (H) |
| 17 | security | Crossed removals raise `contested` | held | `contested`; once at 6b3acb9 with four devices, where both removals applied |
| 18 | README, security | `stale` after three days; 7-day retention; a return after 60 days; clock skew | in part | `stale` three times at 1c0eb2a, with no server up; the rest not checked |
| 19 | guide | A locked daemon syncs and reads nothing | held | `converge`, `secret` |
| 20 | servers, security | No secret in a log, or readable on any disk | held | `secret`. Memory not checked |
| 21 | cli | Commands work with or without a daemon, and at once | held | `available` |
| 22 | goal | A full disk fails the save and damages nothing | held | `saved`, `identical` |
| 23 | goal | 1,000 kills raise no alarm and lock nothing | held for 452 | once: none of 573 acknowledged saves lost |
| 24 | guide | Damage to a store gives an error, never a wrong value | held | once: of 60 flipped bits, 37 errors and 23 right answers |
| 25 | cli, goal | Reads and saves never wait for the network (200 ms) | held | once: 10 to 71 ms, 3,000 records, every server frozen |
| 26 | records | Different fields merge; an edit beats a delete | held | once: TOTP, rename and attachment |
| 27 | records | Conflicts keep both values, are counted, and resolve anywhere | held after D | `forks`; once, `resolve`, and `edit` while a change arrived |
| 28 | records | Deleted stays deleted; history is bounded | held | `saved`, `checkpoints` |
| 29 | cli | `undo`, `restore` and `purge` work | held | once. Erasure from the disk not checked |
| 30 | guide | Paper key and backup, or a surviving folder, recover the vault | held after E | `recovery`; once, from a removed folder; a cut backup is refused |
| 31 | goal | The last device cannot be removed | held | once |
| 32 | guide | A pairing code works once; `join` returns with the whole vault | held | once, 3,000 records. Expiry not checked |
| 33 | guide | Bundles sync, and replaying one does nothing | held | `bundles` |
| 34 | goal, networks | Recovery within 30 s of an outage, a suspension or a new address | held | once each: 1.8 s and 0.03 s after ten minutes; 2.1 s |
| 35 | README, networks | Pairing and sync on a local network, with no server | held | once at 6b3acb9, two namespaces. NATs and proxies not checked |
| 36 | networks | `servers-only` opens no UDP socket and contacts nobody else | held | once |
| 37 | goal | An idle hour stays within a published budget | not checked | [performance.md](../docs/performance.md) now has a budget and the lab's figure; here, 570 idle seconds cost 46 segments and no payload |
| 38 | networks | A signed list cannot be altered or replaced by an unsigned one | held | once |
| 39 | servers | An overloaded relay refuses, counts, and keeps its sessions | held | once: 200 dials at a limit of 20. Memory not checked |
| 40 | servers | Tokens admit and are not logged; `cluster` keeps keys and ports; SIGTERM stops it | held | once. Other limits and units not checked |
| 41 | import-export | Export and import keep everything, or say what they lose | held | once: JSON byte for byte, and KDBX; a second import adds nothing. Other products' files not checked |
| 42 | cli | Exit codes 0 to 6; `[]` for empty listings; files and socket are 0600 | held | once |
| 43 | cli | `lock`, auto-lock, `passphrase change`; a passphrase opens one command only | held | once |
| 44 | cli | `show` hides secrets and escapes; `run` and `git-credential` give only what they should | held | once. Clipboard not checked |
| 45 | records | Oversized values and attachments are refused | held | once |
| 46 | goal | Releases N and N-1 sync | held | once at 6b3acb9, with b13173b, and at 1c0eb2a, with 02ce64b. The changelog still says to upgrade all devices together |
| 47 | README, install | The demo passes; packages, embedding and speed | in part | the demo, the tests and "To use it", once at 6b3acb9; the rest not checked |
| 48 | changelog | Earlier stores, backups, bundles and mailbox stores open | held | once at 6b3acb9, from b13173b, and at 1c0eb2a, from 02ce64b |
| 49 | cli | `sync` warns if it reached no server | held | once at cbcdb0d; `failed-save` for the sync straight after a failed write |
| 50 | guide | A failed attachment's space comes back at once on Linux | held | `failed-save`; the space was measured once at cbcdb0d |
| 51 | security, guide | `disputed` is raised for a false checkpoint, which is corrected, and not otherwise | in part | `no-false-alarm`. A false checkpoint needs a device's keys and another program |
| 52 | README, security | A copy that branches off over 8,192 revisions back keeps its own new edits | held | three times at 6b3acb9 and twice at 6ceec6f, 9,500 edits. The limit's held edits and returning values were not reached |
| 53 | guide | Every other device announces a newcomer | held | once at 6b3acb9: a peer named both newcomers and their sponsor |
| 54 | changelog | A full mailbox reclaims expired space; idle devices fall silent | not checked | the programs' clocks cannot be set; traffic is not recorded |
| 55 | security, protocol | A folder and its running copy get each other's edits | held | `copies` through a third device, and `apart` with none; each with and without relays |
| 56 | security, protocol | A second branch past a checkpoint raises `equivocation`, proved if its author signed the checkpoint | held within the trail (J) | `copies` at 1,200 edits, with the proof verified; once at 6b3acb9 at 5,000. The alarm without a proof was not reached |
| 57 | protocol | A fourth mailbox is added once every relay has failed for 3 to 11 s | held | once at 6b3acb9; `deeper`, where the three in use all lie |
| 58 | protocol | After crossed removals a dismissal waits in the mailboxes | held | `contested`, with no daemons |
| 59 | protocol | A newcomer finishes joining if its sponsor is restored or removed | held | once each at 6b3acb9 |
| 60 | security | A false trail cannot lead an honest device to convict itself | not checked | needs a device's keys and another program |
| 61 | cli | A command that runs for over a second serves the others | held as now worded | beside `join`, a command exits 1 after a second and says why: once at 1c0eb2a |
| 62 | networks | A direct link is made only for a reason, and when the servers fail | held on one network | twice at 1c0eb2a. Addresses swapped across NATs have only the lab's own tests |
| 63 | changelog | `trash empty` spares what is restored or saved while it asks | held | once at 1c0eb2a |
| 64 | changelog | `edit` of a new path overwrites nothing; a prompt saves no cut value | held | once each at 1c0eb2a. Signals in an editor not checked |
| 65 | changelog, security | A removed device's later edits are held, even if its remover's history was lost | not checked | the authors' tests only |
| 66 | changelog | A kill and then a power cut lose nothing; an interrupted purge is finished | not checked | the authors' tests only |
| 67 | changelog, protocol | A replaying relay or a dripping mailbox holds up no fetch; an early expiry is logged | in part | `converge` and `lies` include `replay`, `slow` and `withhold`, but aim at neither case |
| 68 | changelog, protocol | `equivocation` is raised on a statement, before its proof | in part | `no-false-alarm`, `forks` and `copies` do not tell the two stages apart |
| 69 | security | A mailbox that hides deposits only from check-ins is convicted at the next wake, edit or beacon | not checked | the lab's liars hide the notices too |
| 70 | changelog, cli | New exit codes; `unreadable` and `device_id` in JSON | held | once at 1c0eb2a. `unreadable` above 0, and `held accept` of a purge, not checked |
| 71 | changelog, servers | Large exports, KDBX paths, the share of `--max-rate`, reclaiming space, and the other small fixes | not checked | |
| 72 | README, changelog | On a slow link passwords pass attachments, and transfers survive breaks and restarts | held | `slow`. Bytes and packet loss not checked |
| 73 | guide | A folder that is paired again hands over every edit; a removed device's are held, and reads warn | held | `rejoin`, `churn`. Not the row for a folder that is still paired |
| 74 | guide | `renew` ends the alarms; a move to a new machine raises none | held | `renew`, `churn` |
| 75 | guide, history | An old disk or backup loses no edit, revives no purged one, and its fork has a proof | held | `old`, across four checkpoints. Age in days not checked |
| 76 | guide, history | The paper key undoes a purge until `purge --now` | held | `purge`. The 30 days not checked |
| 77 | apps, push | A push wakes a locked phone; its service cannot read, alter, size or acknowledge it | held | `push`. The ration, the guard on addresses, and real services not checked |
| 78 | server-lists | Vaults follow editions, also locked or through a peer, and take no false one | held | `lists`. Retiring, `convict` and the publisher's load not checked |
| 79 | history | Erasing after seven days; holes; a thief's checkpoint | not checked | needs a clock that can be set, or a device's keys |
| 80 | upgrading | Version 1's folders and backups open | not checked | `lab/upgrade` does that |
| 81 | changelog, protocol | A suspended device, or one removed over 30 days ago, learns of that by mailbox | in part | `apart`. The 30 days not checked |
| 82 | changelog, security | One lying mailbox cannot hide a recovery from the devices that it removes | held | `apart`, for withholding. Other lies, and a lying relay beside it, not checked |
| 83 | protocol | A device catches up after sleeping through renewals, or being restored to before a recovery | held | `apart`, with 40 renewals. Chains of pairings not checked |
| 84 | changelog, security | A full box frees a slot after seven days | not checked | needs a clock that can be set |
| 85 | guide, security | Reads warn of an edit whose key is missing; `recover --keep-others` gets a key that no device has | in part | a single case at 05a19c3 showed no old value without a warning. The recovered key not checked |
| 86 | security, protocol | Edits that were showing stay while a removal is ahead of their history | in part | `forward` and the second harness would see it, but no script aims at it |
| 87 | history | An edit that was given up is copied when a device comes back with it; salvaged values end what they replaced | not checked | the simulator only |
| 88 | upgrading | A field that a held edit of version 1 would change reads as unset, or warns | not checked | the authors' tests only |
| 89 | changelog, README | Fewer dials in an outage; 22,500 devices recover in 12 s; a faster first sync | not checked | needs the fleet and the benchmarks |
| 90 | security | A slow link gets 30 s plus 1.5 times what it needs for the bytes | in part | `slow` and the single cases. Not at 64 kbit/s with changes of membership, which is a [known fault](../docs/known-issues.md) |

One product change followed that check: a warning in upgraded vaults (165c103). `keystead-lab promises --seed 103` ran once on it, and all 31 checks held.

## After the last fix

The whole check ran once more at `d689d5b5`, on fresh seeds and a busy machine. The eleven runs of faults and upgrades were clean, with 9,285 saves and 1,086 faults. So were ten runs on far links, and the scripts.

**One of two runs with changes of membership failed,** and is not traced. In seed 945393223, on TCP alone, after a clone, a restore and a restore with `renew`, devices held edits for which the checker knew no cause. It found nothing lost.
Edits that a restored disk forgot before it took new keys [are held by design](limits.md), which may be the reason.
