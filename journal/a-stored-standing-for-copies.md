# A stored standing for copies

**Decision.** A folder reads the deposit in its own slot before it writes there. It stores that it is copied. Peers then count as synced only what every copy has. The owner can end that without new keys.

**Problem.** A device told a copy from a restore by being overtaken twice in one run, which every command forgot. Copies in turns were restored for ever, and wrote over each other's deposits unread.
A plain restore did the same to its own last deposit, which could be an edit's only copy. The simulator hid much of this, since `settle` destroyed clones first.

## Reading one's own slot

[An earlier entry](copies-and-locked-thieves.md) says that a deposit would have to be sealed to its own sender. That was wrong: a stanza's key comes from the secret of the pair, so the sender can open any stanza for a member that it knows.
The slot's signature proves the writer. So no format changed, and deposits of 0.6.0 can be read too. The mailbox is not written until its edits are read, and the debt is stored.

| Tried | Result |
|---|---|
| Move to another slot as soon as a copy is known | The peer was not shown the slot with the lower counter. `copies-in-turns-settle` failed 7 seeds of 10 or more |
| Never move | Two daemons wrote over each other for ever: 26,000 to 33,000 messages in an idle hour |
| Move only if a deposit of this run was replaced | Kept |
| Check only at the start that the device is paired | It stored a revision on its own removed key's word, in 5 seeds of 10 of one scenario |

## Telling a copy from a restore

No single sign can: to be overtaken between two runs is the same as to be put back to the end of the first. But a forgotten past only counts on, and a copy answers a leap with a leap.

| Rule | Result |
|---|---|
| Any second sign | Not built. Every disk that is restored twice in its life would be copied |
| A mark in the statement's stamp | Not built. 0.6.0 would take its echo for a lie, and never notice a restore |
| Two leads that are as large as a leap | One image put back four times, and a later one twice, passed for a copy in 18 seeds of 20 |
| The same, leaving out a store's first sign | None of 20. Copies in turns then needed one round more |
| And one is enough while an earlier run waits for its refill | A model tester put a disk back once, by 1,700 commands, and it passed for a copy. Each command takes a lease, so a past can count on as far as a leap of 1,000 |
| Leap to the next even era of 2^26 counters, and count only a higher era | Kept. `long-forgotten-past-is-no-copy` |

A wrong guess errs on the safe side, and `forks ack` ends it, so nothing forces new keys on a restored disk.

## Whose word counts

To count no word of a copied device would keep a vault of two local-only, though both copies hold the edit. To mark its statements as restored would have 0.6.0 call it for ever.
So each copy gives a random number in its letters, and a peer takes what all have in common. Copies in one slot can hide each other from the peer, so one may say that the other is level with it, and may refill it.
Without those two rules, `copies-in-turns-settle` failed 20 seeds of 20 each time.
A peer that had just started could miss one copy's answer, and did not ask again: `--copies` seed 7400136. It now calls for two minutes of a round while edits are local-only.
That script failed 2 seeds of 12, and now none of 40. `each-copy-is-asked-after-a-start` is its short form.

## What a model tester found in it

| Fault | Fix | Scenario |
|---|---|---|
| After `forks ack` beside a live copy, a folder drew a new number, and peers waited for the old one | It keeps its number | `alarm-is-acknowledged-beside-a-live-copy` |
| If the copy that is gone had spoken last, the alarm came back after `forks ack` | One higher counter is passed with no alarm, until a peer has answered | `gone-copy-had-the-last-word` |
| A peer's own renewal left its warning standing for good | New keys keep what is known of copies | the same |
| On a slow link, a forgotten attachment of 4 MB kept a new password out of the mailboxes for about 16 syncs | A check-in keeps inherited chunks, and offers them again. One mailbox is read at a time | `password-passes-an-inherited-file` |
| A salvaged store took its own lost edits for a twin's, and no acknowledgement ended that | It leaves those to the salvage's alarm | `TestASalvagedFolderDoesNotTakeItsOwnDepositForATwins` |
| A removal stopped being pending when one copy had it | It needs each | `removal-is-pending-for-each-copy` |

## Cost

- While a copy is known, no history is erased. If it is thrown away, edits that only its original holds stay local-only until the owner acknowledges the alarm.
- A restored device downloads the edits that it lacks of its own deposit before it writes to that mailbox. It keeps whole items, but not part of one, when a command ends.
- A copy that runs 0.6.0 takes no such leaps, so beside it a folder is still restored at each sign.
- Three optional keys in a letter, which 0.6.0 ignores. A peer on 0.6.0 still takes either copy's word.
