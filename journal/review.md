# A model's review of the protocol code

**Decision.** The protocol code is read against the manual by models that did not write it, asking what an attacker can do that
[docs/security.md](../docs/security.md) does not admit. The readings of the first three releases are of format version 1. Their
findings on trails, floors and corrections concern a design that [exact-history.md](exact-history.md) has replaced.

This is a review by a model that wrote none of the code. It took about 45 minutes, and is not a security audit.

It held the cryptography, pairing, membership rules, sync core, driver, store and wire decoders against
`docs/spec/protocol.md`, `security.md`, `server-protocol.md` and `records.md`, starting at commit 65eee4c. The question for
each attacker was: what can it do that `security.md` does not admit? The importers, the CLI, the daemon and the servers'
connection handling were fuzzed but not read. The fixes were read a second time, except those for 24, 25 and 27, which
were only tested.

## What it taught

No flaw turned up in the primitives or their composition: envelopes, passphrase wrapping, attachment sealing, the direct
handshake, TLS pinning, list signatures and receipt ordering. Most findings share one cause: **what a thief signs
outlives its removal**. Acts are kept for ever, a locked device may sign two kinds of them, and nothing bounded their
number, size or cost. Two later changes, `After` and the echo's time, brought new faults of the same sort (24, 25).

The 25 fuzz targets that existed found nothing, because random bytes do not get past a signature. The new ones sign and
seal what the fuzzer chooses. Their seeds alone reproduced 6 and 7.

## Findings

"Test" means that a test failed on the product first. Those tests are in `internal/core/{hostile,aftermath,fuzz}_test.go`
and `rejoin_test.go`. "Read" means that only reading found it, and that the review had no test of the fix. Those for 9 and 19 to 22 were added later.

| | Who | Could | Shown by | Fate |
|---|---|---|---|---|
| 1 | unlocked thief | plant a key that a grant did not list, which became the write key after `recover` | test | fixed |
| 2 | locked thief | sign so many acts that its removal fitted no deposit; with about 19,000, no revision | test (4,000 acts) | fixed: cuts are bounded |
| 3 | locked thief | end pairing for good with two large acts | test | fixed |
| 4 | locked thief | ban relays and mailboxes for good, and put an honest address on a proof | test | fixed |
| 5 | nobody | an attachment on one device alone showed as synced once a checkpoint erased its edit | test | fixed |
| 6 | mailbox | raise a false `restored` alarm by replaying the device's own deposit | test | fixed |
| 7 | removed device | forge a backup, whose signatures were not checked | test | fixed; it can still swap in an older history with edits of its own |
| 8 | nobody | an interrupted second `join` lost the folder's local-only edits | test | fixed |
| 9 | code eavesdropper | lead the newcomer elsewhere, by matching 48 bits that every code shared | read | fixed: the code commits to vault and sponsor |
| 10 | removed device | push out all findings with `contested` alarms | test | fixed |
| 11 | unlocked thief | outlast `recover`: pin the server list or address, use up admissions, erase history with a false checkpoint | test (list, checkpoint) | partly fixed; admissions, and checkpoints that cannot be checked, are in `security.md` |
| 12 | locked thief | split honest devices for good, with different branches for each | test | fixed |
| 13 | thief of a recovered device | pair itself after a second recovery from the same backup | test | fixed |
| 14 | relay | keep `join` waiting until a timer crashed it | read | fixed |
| 15 | nobody | a restored device's checkpoint erased an edit that had been synced | test | fixed |
| 16 | removed device | read later edits, if its removal arrived ahead of its grant | test | fixed |
| 17 | locked thief | make honest letters too large, through gossip of its statement | test | fixed |
| 18 | removed device | jam the first address; know the current one after crossed removals | read | in `security.md` |
| 19 | removed device | cause costly checks under made-up keys | read | throttled |
| 20 | locked thief | suppress a finding by colliding with its 32-bit ID | read | fixed: 64 bits |
| 21 | locked thief | sign keeps ahead of any removal | read | fixed |
| 22 | nobody | after a disk fault, save an edit whose chunks had been dropped | read | fixed |
| 23 | relay | make a device upload chunks for ever, by replaying requests | test | fixed |
| 24 | locked thief | slow every start for good: 4.0 s with eight keeps | test | fixed |
| 25 | locked thief | make the status impossible to encode | test | fixed |
| 26 | unlocked thief | end pairing for good with two padded acts | test, not kept | **not fixed**; in `security.md`. The way out is an export to a new vault |
| 27 | unlocked thief | pin the address with 1,025 removals | test | fixed |

One suspicion was wrong by the time it was tested: that a recovery on a slow clock would void itself. Its test is kept.

Three tests changed after the fixes. The one for 23 waited a minute before the replay, until the product stopped serving
a repeated request while its peer is talking. The one for 6 now spends a whole
lease of counters, and fails if the fix is taken out. The one for 17 was rewritten for the new limit on statements.

The review also checked a change to `TestDamagedStoreNeverGivesAWrongAnswer`, which now gives each round a fresh head
mark. It is stricter: the seed, rounds and assertions are the same, and one noticed rollback no longer excuses the rest.

## What the savings after the first release cost

Another model that wrote none of the code read the changes that save bytes, time and load, from 72bdadd to 98c3b52. Four
of them had broken something that the release kept, and tens of thousands of random seeds had shown none of it. Random scripts
seldom have a total outage followed by silent servers, and the simulator's thief used only its own name.

| Saving | Cost | Shown by | Fate |
|---|---|---|---|
| No signature check for a statement in its author's envelope | Both ends know an envelope's key. So a copy of a locked device could make that device show an edit as synced, and ignore a peer's statements even after a renewal | `impostor_test.go` | the check is back |
| A nod to any greeting with the counter held | A clone got a nod that it could not verify, in place of the echo that exposes it | `impostor_test.go` | the statements must be the same |
| Dialling in turn after an outage, and patience while all mailboxes are slow | With silent or dead servers the waits added up to over 30 s, in up to 48 of 300 seeds; the release, in none | `outage-then-*.txt` | all ranks are tried after 10 s |
| No check-in once all peers have answered a wake | A recovery left in the mailboxes was unheard five hours later, in 31 of 100 seeds | `recovery-while-all-are-off.txt` | one mailbox is checked, and the others wait 20 s |
| Checking a peer's receipt after 5 s, not 1 | If the victim restarts meanwhile, and has the edit by another path, the mailbox goes unproved: 62 of 100 seeds | a script, not kept | in `security.md` |

Replayed, delayed, reflected, altered and third members' nods have no effect (`nod_test.go`). A copy of the reader's own keys
can forge one, as `security.md` says. By reading, the certificate's empty signature and decryption in place are sound. No fuzz
target had reached a poke or a nod; `FuzzPokesAndNods` now does. The relay's new loop was not read.

## Fuzzing

Each target ran with one worker on a shared, busy machine: `go test PACKAGE -run '^$' -fuzz '^NAME$' -fuzztime 10m -parallel 1`.
No run failed. The new targets ran after the fixes for 1 to 22, and before the rest. `FuzzReplay` arrived late and ran
for seven minutes only. The core's targets are slow, so their counts are small. A first try of the new targets was stopped
after a minute, because minimizing took nearly all its time; they need `-fuzzminimizetime 1x`.

At 29536ac all 34 targets ran again for ten minutes each, with that flag and a core apiece, and none failed. Executions went
from 14,641 (`FuzzMailboxReplies`) to 15.7 million; the new `FuzzPokesAndNods` had 220,462. At 6b3acb9 they ran again, sharing 20 busy cores, and none failed:
8,776 to 17.8 million executions. The table is of the earliest runs.

| Package | Target | Executions | Commit |
|---|---|--:|---|
| root | `FuzzBackup` | 831,549 | 1ccb496 |
| root | `FuzzVerifyProof` | 1,439,444 | 1ccb496 |
| internal/cli | `FuzzParseForm` | 1,122,851 | 65eee4c |
| internal/cli | `FuzzTextIsInert` | 951,572 | 65eee4c |
| internal/core | `FuzzBackupTables` | 285,457 | 1ccb496 |
| internal/core | `FuzzMailboxReplies` | 12,201 | 1ccb496 |
| internal/core | `FuzzPairedLetters` | 48,012 | 1ccb496 |
| internal/core | `FuzzRemovedLetters` | 95,898 | 1ccb496 |
| internal/core | `FuzzWelcome` | 240,320 | 1ccb496 |
| internal/crypt | `FuzzEnvelope` | 15,842,705 | 65eee4c |
| internal/daemon | `FuzzFrame` | 3,482,535 | 65eee4c |
| internal/direct | `FuzzDecoders` | 3,101,144 | 65eee4c |
| internal/format | `FuzzLetter` | 9,584,436 and 12,234,633 | 65eee4c, 1ccb496 |
| internal/format | `FuzzProof` | 6,201,787 | 65eee4c |
| internal/format | `FuzzRevision` | 5,807,153 and 12,037,808 | 65eee4c, 1ccb496 |
| internal/format | `FuzzStatement` | 10,802,594 and 12,226,630 | 65eee4c, 1ccb496 |
| internal/frames | `FuzzRead` | 10,526,756 | 65eee4c |
| internal/importer | `FuzzKDBXContent` | 4,461,259 | 65eee4c |
| internal/importer | `FuzzKDBXHeader` | 3,291,589 | 65eee4c |
| internal/importer | `FuzzRead` | 1,325,273 | 65eee4c |
| internal/importer | `FuzzScanner` | 4,719,455 | 65eee4c |
| internal/mailbox | `FuzzIndex` | 1,601,996 | 65eee4c |
| internal/pairing | `FuzzMessage` | 7,836,359 and 10,060,566 | 65eee4c, 1ccb496 |
| internal/records | `FuzzBody` | 297,136 | 65eee4c |
| internal/records | `FuzzSnapshot` | 2,055,707 | 65eee4c |
| internal/server | `FuzzReceive` | 1,087,462 | 65eee4c |
| internal/serverlist | `FuzzParse` | 2,690,226 | 65eee4c |
| internal/store | `FuzzReplay` | 6,558,093 | ab5f529 |
| internal/totp | `FuzzParse` | 13,833,077 | 65eee4c |
| internal/wire | `FuzzDecode` | 4,755,300 | 65eee4c |
| internal/words | `FuzzDecode` | 6,631,323 | 65eee4c |
| lab/record | `FuzzRead` | 6,923,719 | 65eee4c |
| lab/workload | `FuzzParse` | 6,947,120 | 65eee4c |

## A second reading, after the first release

Another model read `crypt`, `format`, `membership`, `history`, `pairing`, `frames`, `serverlist`, `direct`, `words`, `totp`, the importer
and the exporter against `protocol.md` and `networks.md`, with the core's rules for accepting, admitting, removing and granting keys. It found
no flaw in the cryptography or the membership rules. It ran no fuzzer, and did not read the store, the servers or the wire decoders.

| Found | Fate |
|---|---|
| Sealing under a key that the ring lacked would have used zeros, and an oversized frame would have failed only on recovery. No caller does either | both now fail at once |
| Hole-punching signals had a CBOR decoder without the protocol's limits | fixed |
| The importer dropped a lone oversized file in silence, took an attachment from a longer name, and read `43832` as a date in 1970 | fixed |
| 14 sample exports, respelled in about 50 ways each | no value was seen lost or changed; what is not understood becomes a field, and a total row a record |

## A third reading

Another model read the changes to the core, the formats, the store and the driver from b13173b to b090b47. The first three rows failed a test first.

| Who | Could | Cause | Shown by |
|---|---|---|---|
| unlocked thief | after its removal, have an honest device convict itself: `equivocation` with a proof that verifies, and `disputed` | A true checkpoint, padded with steps numbered 2^64-1, passes every check. When the victim later shortens that trail, its start overflows to 0, and the trail leaves out the victim's own revisions. The simulator's liar invents digests, never numbers | `framing_test.go` |
| locked thief | make a device's backups useless: restored, it never agrees again | False echoes push its counter over 2^32 past the backup's, and a restored device ignored anything that far ahead | `review-counter-pushed-past-backup.txt`, 41 of 50 seeds |
| nobody | leave a newcomer unable to read, although paired | Its sponsor was lost with an edit that the welcome named, and removing the sponsor did not end the wait | `review-sponsor-lost-while-pairing.txt`, 100 of 100 |
| unlocked thief | switch trails off for good | A false start, far ahead, was copied into every later checkpoint | reading; the first row's fix covers it |
| nobody | raise one false `server-reset` | A peer's stored receipt has no age limit, as the device's own has, and a mailbox forgets a box after 400 idle days | reading; since fixed, with `TestStoredReceiptExpires` |
| relay | keep a peer counted as copied | A replayed letter renews the 12 hours. It costs pokes, and waits of 10 s | reading; since fixed, with no test |
| unlocked thief | stop the records' logical clock at 2^62 | Edits still replace each other, but history is then ordered by time alone | reading |

The first fix for the counter climbed by 2^32 at a time. That passed after 300 lies, and failed 6 of 20 seeds after 1,000. A device's own mailbox
slot is signed by its own key, so it can leap to that at once. With no mailbox it still has to climb.

Scripts that found nothing, at 12 seeds each: two devices with running copies, idle for days; a copy that stops; crossed removals with mailboxes
alone; joining a sponsor that is restored and locked.

| Package | Read | Not read |
|---|---|---|
| `wire` | decoders, receipts and TLS, against `server-protocol.md` | the encoder |
| `records` | body, snapshot and file decoders against `records.md`; merging and loading | editing, undo, import |
| `store` | tail, tables and marks, against `protocol.md` | shrinking, most of the folder's code |
| `mailbox` | index, check-in, fetch, expiry | the service, Pebble, upkeep |
| `server` | framing, intake, requests, admission, WebSocket, keys | the Linux loop, queues |
| `paths`, `transport` | manager, routes, sessions, dialling, proxy | back-off, health, outbox |
| `daemon` | frames, socket, host, sessions, keyring | client, operations |
| `cli`, `servercmd`, `cmd` | the edit form, git's helper, clipboard, files, `run`, lists, the two products' `main` | all else |
| `core` | accepting, adopting, trails, statements, peers, receipts, slots, dismissals, orphans, backups | most of fetching, planning, chunks, places, members and keys |
| root | joining, inviting, backups, bundles, attachments, events | status, devices, doctor, transfer |

No decoder that was read departs from its document.

## The rest of the tree

Eight models, none reading its own work, shared out what was left. Tests were left aside. `deadcode` lists nothing.

| Read | Faults fixed | Where they are |
|---|---|---|
| `cli`, `daemon`, `records`, `importer`, `exporter`, the small packages and the root | 15 | below |
| `server`, `mailbox`, `servercmd`, `serverlist`, `wire`, `transport`, `frames` | 8 | [servers-third-reading.md](servers-third-reading.md) |
| `store` | 9 | [power-cuts.md](power-cuts.md) |
| `direct`, `paths` | 5 | below |
| `core`'s fetching, planning, chunks, places, members, keys, trails and receipts, and its changes from fdc6e5c to d22c637; `history`, `membership` | 8 | below |
| `lab`'s fleet, liars, report, records and their helpers | 7 | a busy disk could not be copied; a wiped device never paired again if its sponsor was lost; runs erased each other's files |
| `lab/checker`, four times, without sight of the product | | [checker.md](checker.md) |
| `lab/bench`, `scripts`, `packaging`, `deploy` | 1 | `bench --logged` stopped at the number of records |

**Still read only by their authors:** `lab/powercut`, `core/seek.go`, `core/pacing.go`, the UDP reflector, the checker's figures since their second reading, and
the parts of `lab/sim` and `lab/promises` that are not checks.

Each of these failed a test first, but for the 2 GiB export, which was shown by hand, and a late UDP socket that made no offer.

| Fault | Test |
|---|---|
| `trash empty` erased for good a record that was restored, or made under a reused path, while it asked | `trash_changed.txt` |
| `held accept` applied a removed device's purge without asking | `held_purge.txt` |
| A value of over 4,095 bytes pasted at a prompt was saved cut short | `TestTerminalRefusesAValueThatItCut` |
| Control-C in an editor dropped the edit; a second signal left the record in a temporary file | `editor_signals.txt` |
| `edit` of a new path overwrote what another device had saved there meanwhile | `merging.txt` |
| A saved `auto-lock 0` overruled the daemon's flag | `auto_lock_setting.txt` |
| `undo` left a value in place if two devices had created its path | `TestUndoOfOneOfTwoCreationsKeepsTheOther` |
| `export` left out a conflict's hidden attachment, and failed above 2 GiB; KDBX changed untidy paths | `TestExportKeepsBothAttachmentsOfAConflict`, `TestUntidyPathsSurviveKDBX` |
| git was given an archived login; `log --device` took a misspelled name; `backup` was silent about missing attachments | `git_archive.txt`, `log_device.txt`, `backup_incomplete.txt` |
| A mistyped paper key exited 1; `Invitation.Wait` outlived its vault; commands timed out beside a `join` | `paper_key.txt`, `TestInvitationEndsWithItsVault`, `joining.txt` |
| A step below a false trail's start lowered the guard, so that a second false checkpoint framed an honest device | `TestStepBelowATrailDoesNotFrameAnHonestDevice` |
| A restored device repeated a false trail over revisions that it had lost, and so convicted itself | `TestTrailOverLostRevisionsDoesNotFrameARestoredDevice` |
| Edits stayed held when the tip of their cut was no edit, and came last | `TestEditsApplyOnceTheTipOfTheirCutArrives` |
| A statement of a second branch raised no alarm if it came before the first, or before a crash | `branches_test.go` |
| A relay that replayed a page or slowed by steps, or a mailbox that dripped parts, kept a fetch from an honest path | `fetch_test.go` |
| A mailbox that hung up on an edit's check-in escaped having its receipt passed on | `TestReceiptIsSharedAfterAReconnection` |
| An address that had once been the device's own was never tried again; a connection that only heard was never pinged | `TestOwnAddressIsTriedAgainAfterAMove`, `TestConnectionThatOnlyHearsIsStillPinged` |
| A network change kept a server's whole back-off; a stale link hid a peer's announcement | `TestNetworkChangeEndsBackoffBeyondRetryAfter`, `TestAnnouncementIsAnsweredUnlessSpared` |

The proof by a checkpoint's trail has now been able to frame an honest device in four ways, each found by a different look. It is the least trusted part of the protocol.

All 34 fuzz targets then ran for ten minutes each, with no failure: 20 at 3cb9a9c on 12 cores, and the 14 of the core, the formats, the root and the lab at 1c0eb2a on 14.

### Seen and left

- An `export` that is killed leaves a `.keystead-*` file of mode 0600 beside its target, in plain text if that is JSON.
- `export` holds all attachments in memory, and `import` reads back only 1 GiB.
- `set` saves an empty input over a password, with a warning. The old value stays in the history.
- A field that is named like `@path` is shown without `--reveal`.
- An address that renews its deposits fills a public mailbox in about two weeks, and clients behind one address share its limits.
- A box with a damaged index is refused for good.
- A recorded knock, replayed 100 times a second, uses up the limit that all knocks share.
- A mailbox that is split by copying its folder is reported as reset, without a proof in the first 30 s.
- No liar of the lab knows its victim, so `authentic` is judged for each lie.
