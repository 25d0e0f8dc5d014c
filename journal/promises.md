# Checking the promises from outside

The simulator and the fleet drive the library, and share its authors' idea of what can happen. This check was written by
a model that read the project's goals, the README and the manual, and none of the product's source. It knows only the two
programs' command lines. From the lab it borrows the process that hosts a lying server.

    go run ./cmd/keystead-lab promises [--seed N] [--out DIR]    # Linux, as root; about 2.5 minutes on 6 cores
    go run ./cmd/keystead-lab promises judge DIR/record.json

It exits 0 only if every check had cases and none failed. Without root it fills no disk, and says so; that has not been run.

## Method

Seven vaults with 22 devices run two 50 s rounds of load and faults, each followed by a calm. Devices have an unlocked
daemon, a locked one or none, and up to four clients each. A run has about 13,000 commands, 6,000 acknowledged saves and
300 faults: SIGKILL and SIGSTOP of daemons, commands and servers, an outage of every honest server, wiped and restored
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
- Unit tests doctor a good record in 37 ways, and each must fail its check.

It cannot see a missing `fsync`, since a killed process leaves its writes in the page cache. It uses no direct links.

## Runs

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

| | What broke | At 4329743 |
|---|---|---|
| A | A removed device went back to an old password, although its newer one was synced and current on the others. | fixed |
| B | A flipped version byte logged advice to upgrade, under a new reason each time. | reported fixed; not checked again |
| C | With no daemons, a restored device was refilled, and `equivocation` raised, only in the second round. | see below |
| D | `status` counted 0 conflicts and 0 held edits unless a daemon was unlocked. | fixed for conflicts with a passphrase file; otherwise it says `uncounted` |
| E | `recover --backup F --keep-others` removed the device that had written F. | fixed |
| F | After crossed purges (two on one device, one on another), the others wait for ever for a chunk: "to come: 1 piece of attachments". Heads agree and no data is lost. | fixed: its script passed once at fbaa564, and in the last run |
| G | A cloned folder never converged through mailboxes alone, and `renew` refused until it had. | fixed in 4 of 4 vaults |
| H | A device paired by one that was then removed, unknown to the remover, cannot be approved. | the guide now says to pair it again |

Wrong guesses:

- The first script wanted `equivocation` in the first exchange (C). The promise is that a fork is flagged then, and it
  was, as `diverged`. The script now wants that flag in the first exchange, and the alarm and both edits in the second.
  That asks less than before; the guide now says that refilling with no daemons takes three syncs.
  The peer's alarm has since moved back to its first exchange: see [changed-tests.md](changed-tests.md).
- The first script for F used daemons and passed by luck; with `sync` alone it failed every time. G also passed once by
  luck, and now runs in four vaults.
- A first ten-minute suspension was void, because the stopped daemon was ended early, probably by its shell.

## The last run

A second model, which wrote neither the product nor the check, ran it once at 4329743 with its defaults, as root, and
read the record with a script of its own. It exited 0: 13,754 commands, 6,461 acknowledged saves and 310 faults, at load
averages up to 12, with no stall.

| The README's promise | Verdict | Cases, none bad |
|---|---|---|
| Synced only once a peer has it | held, short of power loss | `synced` 227, with 57 probes at `local_only` 0; `saved` 3,092 |
| Nothing unsigned is accepted | held for edits | `genuine` 14,083; `removed` 1,398; `detected` 7. Liars altered or invented 897 messages |
| Never backward | held | `forward` 22,649 |
| A fork is flagged in the first exchange | held in two scripts | `forks` 15 |
| Agreement within 30 s | held | `converge` 41, the slowest in 2.5 s; `identical` 28 |

The other checks: `no-false-alarm` 2,019, `proofs` 27, `recovery` 7, `available` 21,600, `secret` 8,488, `checkpoints` 1.

Neither excuse was needed: all 3,092 acknowledged one-time saves, attachments and deletes were on every remaining device.
The last value of each contended key had been written, and not replaced by its own device. Both lying mailboxes were
convicted, the split view 1.5 s after it began. Devices logged rejections from both forging servers.

This run did not show:

- **That a removed device's later edits are refused by its peers.** The device learnt of its removal at once and
  acknowledged no save afterwards, so that half of `removed` had little to judge.
- **A mailbox's replays and stale views.** The vault left that liar for forgery, at 59 s, before their turn came. The
  relay told all eight of its lies.
- **`equivocation` under load.** Both restored laptops raised `restored`, and saved within a second of returning, but no
  device raised `equivocation`. The record cannot tell whether they had been refilled by then, and the check does not ask.
  The restore script and the four cloned vaults raised it.

No run covers:

- Power loss, direct links, bundles, NATs, more than four devices in a vault, or anything that takes days.
- Forged membership changes, or an attacker that holds a device's keys: the stolen and removed devices of
  [security.md](../docs/security.md) run the honest program here. Nor the local eavesdropper, or a seen pairing code.
- `stale`, `contested`, the `membership` notice, or "current with a peer". `server-reset` is allowed, and was seen, but is not required.
- All of a vault's servers lying at once: one honest relay and one honest mailbox remain.
- The 30 s limit while edits and faults go on. It is timed from the end of both, though liars continue.
- That each forgery is logged: one logged rejection for a lying server is enough.
- "Synced" for updates and deletes, or after a restore. A probe looks for new paths and the latest attachment.

## The promises

A name in `code` is a check of the harness, as of the last run. "Once" means tried by command, between 9c380e8 and ab5f529,
and not repeated since. A "goal" is an aim that the project set itself.

| # | Source | Promise | Verdict | Evidence |
|---|---|---|---|---|
| 1 | goal, README | Synced only once a peer has stored it | held | `synced`: 40 to 60 probes a run found `local_only` 0. Power loss not checked |
| 2 | goal | A local-only edit survives a crash | held | `saved`; once, `strace` showed `fdatasync` before "saved" |
| 3 | goal, README | Nothing is accepted that a paired device did not sign | held | `genuine`, `removed`; once, an altered bundle. Forged membership changes not checked |
| 4 | goal | Forged or altered data is logged | held | `detected` |
| 5 | goal, README | A head never moves backward | held after A | `forward` |
| 6 | goal, README | A fork is flagged on the first exchange | held | `forks`; once each over a direct link and by bundle |
| 7 | goal, README | One head within 30 s, also beside liars | held after F | `converge`, `identical` |
| 8 | goal | Catch-up is incremental and bounded; 600,000 reconnect | not checked | needs the fleet |
| 9 | goal, README | A mailbox's split view is proved, and it is left | held | `detected`, `proofs`. Days of lying not checked |
| 10 | goal | Anti-rollback state stays small | not checked | not visible from outside |
| 11 | security | Alarms have real causes; offline editing is none | held | `no-false-alarm`; once, six offline devices |
| 12 | README, guide | A restore or clone raises an alarm, and both sides' edits stay | held after G | `detected`, `forks`, `converge`; C |
| 13 | guide | Proofs verify with no vault and hold no secret | held | `proofs`, `secret` |
| 14 | README, servers | A wiped or restored mailbox is reported and refilled | held | `saved`; once, a lagging device got all 20 edits |
| 15 | README, security | A removed device reads no later edit; its own are held | held | `removed`, for reading only in the last run; once, `held accept`, and an offline edit across a key change |
| 16 | guide | Removals show as pending; a suspended device can be approved | in part (H) | pending seen once; no approval was reached |
| 17 | security | Crossed removals raise `contested` | held | once |
| 18 | README, security | `stale` after three days; 7-day retention; a return after 60 days; clock skew | not checked | the programs' clocks cannot be set |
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
| 33 | guide | Bundles sync, and replaying one does nothing | held | once |
| 34 | goal, networks | Recovery within 30 s of an outage, a suspension or a new address | held | once each: 1.8 s and 0.03 s after ten minutes; 2.1 s |
| 35 | README, networks | Pairing and sync on a local network, with no server | held | once, two namespaces. NATs and proxies not checked |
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
| 46 | goal | Releases N and N-1 sync | not checked | there is one release |
| 47 | README, install | The demo passes; packages, embedding and speed | in part | the demo, in 3.8 s; the rest not checked |
