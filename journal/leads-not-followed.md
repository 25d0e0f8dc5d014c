# Leads that nobody followed

Model testers noted these beside their finds, on 0.8.0 or on the way to 0.9.0. None has a test, a control or a traced cause, and later fixes may have ended some.
**Seen** means once or a few times on the real programs, **fuzz** means in random histories of the library, and **read** means only in the code.

## From the testers of the crowd's changes

- With two authors and one device away, a mailbox's store was 9.2 MB after 400 edits, where `328f477d` had 4.7. The guess is that `hasAllOf` ignores a supplier's pages. No loss or growth without bound was seen.
- Two of three mailboxes were paused and resumed, and twice an edit did not arrive in 100 s. No log was kept, and 32 further runs took 2 s.
- Nearly full mailboxes, a restore, two offline renewals and a removal left one random story `behind` and `unswept`. Simpler forms pass.
- A dead mailbox whose port takes a connection and closes it passes for an overloaded one.
- `chatter-fills-a-slow-link` fails about one seed in 16, and `crowd-rests-and-a-peer-moves` 5 in 150. Both did before. `lost-call-costs-no-read` now fails about one in 30, and did not.

## Left edits and servers

| Lead | Basis |
|---|---|
| A device that is paired after a detected restore exits 0 without the restored one's left edit | Seen, 3 of 3, before [the rule for own slots](own-slots.md) |
| After a token is replaced and revoked, `doctor` fails while a peer is on the old list. The same fault of `sync` is [fixed](bugs/sites-that-a-sync-forgot.md) | Seen |
| [A mailbox short of room](bugs/a-mailbox-short-of-room-loses-a-left-edit.md) may also drop packs of small attachments, or a supplier's slot, or do so under `--address-disk` | Not tried |
| A head says `Complete` before its inline parts are accepted, so a peer might call its own edits left on that word | Read; three tries did not show it |
| While all mailboxes are down, a peer's `renew` makes a third device's `sync` exit 7 though every peer answers. That is intended, but `status --check` exits 0, and the error blames "a removed device" and omits `forks ack unswept` | Seen |
| After an upgrade, the sweep takes up again an edit that was accepted, purged and erased, and `sync` exits 4 until an unlock. No command showed the value; the disk was not searched | Seen |
| A device that 0.8.0 paired after a removal has the doubt `sealed` until an older device is upgraded too, which the advice does not say | Seen |
| The keeper's probes can use up a small `--address-disk` | Read |
| A keeper and a server whose dates were both a year ahead can never register again | Read |

## Clocks, backups and moves

| Lead | Basis |
|---|---|
| `paths.New` reads the driver's meter with a later `began`, so a later manager's `Mono` starts at minus all earlier stalls. After an hour of those, `delivery`'s `now` is negative, and its zero deadlines lie ahead | Read |
| `Store.Since` is never negative, so `Abs` in `HasOnlyOldWord` does nothing for a date in the future | Read |
| The store's age, which [wrong dates can raise](bugs/starts-with-a-wrong-date-age-the-store.md), also times earlier editions | Read |
| Under a load of about 200, failovers took over 100 s at times, with 0.8.0 too | Seen |
| A backup has no attic, so after `backup --force` a recovered vault cannot undo a purge of the same day. Only the specification says so | Seen |
| A recovery from a backup of a vault that has been left syncs, and says nothing of the move | Seen |
| `bundle read` calls a removed device's bundle "altered, or of another vault?", and holds nothing | Seen |
| Two backup disks that are swapped at one mount point never expire a file | Read |

## Records and clients

| Lead | Basis |
|---|---|
| A removed device's held `undo` of a choice between two sites, once accepted, can give a site the other's password | Fuzz, 3 of 3,000 |
| A pattern that was saved during a conflict of two sites gets the other side's password after an export or a move | Fuzz, 2 of 900 |
| `purge --history` can pair a later conflict's values wrongly | Fuzz, 1 of 700 |
| `export` takes the name and the password each from its own shown side, so it can mix two accounts, with a warning of the conflict. `run` may too | Fuzz; read for `run` |
| After `paper-key replace`, a conflict of 0.8.0 over a second address goes, and the page changes to the imported name and password | Seen |
| `undo --device "" --since 1h --yes`, as from an unset variable, is not refused, and undoes this device's edits. `held accept --device ""` was not tried | Seen |
| A CXF file that 0.8.0 imported, imported again, adds its item's second login, but the first keeps that one's one-time code, unnamed | Seen |
| Git's token is the first login that the site's web form is offered | Seen |
| The page's Remove takes a second ticked device's browsers, though it says that unticked ones stay | Read |
| `web` compares its name only with `wss://` addresses | Read |
| A passkey that is held, or has not come, is reported as none, with no doubt | Read |
| Git never gets a login whose path has `*` | Read |

## Receipts without their check-in

In a run of 0.8.0 on 500 machines, one honest mailbox gave light devices 36 wrong answers. All 33 that were recorded are "a receipt without the check-in that it answers". **The likeliest cause is the lab's, and is not proved:** check-ins of the run before, which that machine's failing network delivered minutes late.

- **Read.** A mailbox stores a check-in, or refuses it, unless the slot already has that counter or a higher one. An answer carries its request's nonce, no check-in is answered from a remembered reply, and a light device's counters only rise. So such a receipt needs a second writer with the device's slot key.
- **The run before is such a writer.** The workload's seed gives the boxes, slot keys and ticket keys, and a new mailbox has no floors for old requests. That run had ended 150 s before this mailbox started.
- **Seen.** The machine was 61% busy before any device had begun, when the two others that we looked at were idle, though it had only just finished seeding. From the end of one run to the next one's storm it received 1.6 million datagrams and 14 million TCP segments; the median mailbox's machine received 0.9 million datagrams, and 2.5 million segments were usual. The wrong answers began 1.4 s into the returns, often in pairs 0.7 s apart, as if a device's counter had to catch up. The mailbox's store and the receipts were not kept.
- **Tested,** in `lab/light/late_test.go`. An earlier run's datagrams give this very error, 164 to 208 wrong answers in each of five runs. A run's own datagrams, each sent three times and up to 20 s late, give none.
- **A real device, as read** in `exchange.Mailbox.TakeAnswer`, accuses nobody of a genuine slot of its own with the same or a higher counter. It takes that for a sign of a copy or a restore, and does not count its deposit as written. It rejects a lower counter.

The check is unchanged. Ticket keys that differ in each run would keep an earlier run's datagrams out; that was not tried.

## Not tried by these testers

Servers that lie about editions, power cuts in an upgrade or in `recover`, backups on FAT and network folders, ACME, a conviction through the keeper, and a split export of over 1 GiB.
