# What a return sends

**Decision.** Five rules, each with the letter that the tables use.

| Letter | Rule |
|---|---|
| `L` | While every server is down, only the first relay is dialled. The others are tried by datagram |
| `H` | For two minutes after an outage, a device that may have to deposit another's edit asks each mailbox for the heads of deposits, even if it holds their statements |
| `W` | A peer that serves a newcomer in a muster is owed no word by mailbox |
| `R` | A peer's receipts wait for a check-in that has been put off, in place of drawing a read |
| `D` | Receipts that are about to go to every peer do not first go to the next one |

**Problem.** A device in `offline-week` sent 45 messages and checked 68 signatures. The aims were 16 messages, and a p99 of 7 s.

**Both aims are missed.** A return to a sleeper's edit now costs the mailboxes a third fewer reads and almost no notices. A starved crowd is current a sixth sooner.
But one run at full size, on a busy host, still had 44.5 messages and a p99 of 11.7 s, with no violation.

## Every message of a return of six

Counted on the real programs by the function that sent each, for one device, before these rules. The run had 2,400 devices on four cores, and the count covers 54 s.

| Message | Each | Who waits | What it is for |
|---|--:|---|---|
| A greeting, with the device's edits | 1.5 | the owner | The edits. A third are copies for a second relay |
| What a newcomer has missed, and pulls | 1.4 | the owner | The edits |
| The closing statement | 1.3 | each author | "Synced", forks, and finding out that the first relay withholds |
| Holders hints | 1.1 | nobody | Without one, each holder leaves its acknowledgement in the mailboxes |
| A statement on the second relay; a call on one mailbox | 1.1; 1.0 | nobody | Finding a running copy of the folder |
| First reads | 6 | nobody, if all have met | The 30 s with only that mailbox honest, and the check of the device's own slot before it is written |
| Renewals of the slots | 5.7 | nobody | A statement in each mailbox for a peer that later sleeps or is restored. Any round writes them, every six hours |
| Calls on the three further relays | 2.7 | nobody | The 30 s with only that relay honest. Each rides in the datagram that takes the lease |
| Receipts for the next peer; further reads | 1.0; 2.8 | nobody | Convicting a mailbox that splits the vault. Some reads are for notices |
| Ordinary edits, their acknowledgements, direct links and answers to liars | 6.2 | | |

So 16 is out of reach while every promise stands: the mailboxes alone need 12, and the least for all rows but the last is about 22.

**Much of the 45 is not the return.** The lab counts for 70 s, in which each device makes 0.6 ordinary edits and receives 3. Two runs of 660 devices side by side, with room on the processors:

| For each device | Steps | Commits | Messages | Checks |
|---|--:|--:|--:|--:|
| With ordinary edits, and without `H` | 127 | 11.7 | 50.1 | 77.7 |
| With none, during the outage or after | 91 | 5.5 | 31.8 | 50.6 |

**A crowd that ends sooner counts more,** since more of what was put off then falls within the 70 s. In a starved pair of runs, the older build had written 4.0 slots by then and the newer 5.3. They checked 54.9 and 62.0 signatures, with p99s of 17.7 and 15.7 s.
That may be why the run at full size checked 84 signatures, against 68 before. It was not traced there.

## Each rule by itself

`TestWhatAReturnSends`, with one rule left out at a time. Figures are for each returning device in 130 s, and means of 20 seeds. Calls for the sleepers are most of the other messages.
These runs still had the three small rules that lost.

| Three of five return to a sleeper's edit | Messages | Reads | Check-ins | With a notice |
|---|--:|--:|--:|--:|
| None of the rules | 45.3 | 11.2 | 7.1 | 2.5 |
| All | 38.9 | 8.0 | 6.0 | 0.1 |
| Without `H` | 43.4 | 10.8 | 7.1 | 1.9 |
| Without `W` | 41.1 | 10.1 | 6.0 | 1.5 |
| Without `R` | 40.1 | 9.2 | 6.0 | 0.1 |
| **As landed** | **38.1** | **7.5** | **6.0** | **0.05** |
| One of them brings an edit: none of the rules | 49.1 | 12.7 | 8.1 | 3.5 |
| The same, as landed | 44.5 | 9.8 | 7.4 | 2.6 |

`D` saves 0.55 messages in that last case, and nothing in the others. When all six return in a crowd, `R` takes reads from 8.9 to 8.0.

- **`H`.** A device passes over a head whose statement it holds. So it saw the sleeper's deposit in the first mailbox, took the others to have none, and deposited the edit there again.
- **`W`.** A letter is read before its sender counts as here. So the peer that served a newcomer was taken to be away, and got word with a notice in three mailboxes, which every other peer then read.

`L` shows only on the real programs. Each pair ran side by side, with 1,020 devices on two cores each, on a machine whose speed varied by half between pairs and by a seventh between the two sides.

| Back to current, s: half; 99% | Without `L` | With |
|---|--:|--:|
| A pair in which two losers were also switched | 5.7; 9.9 | 4.9; 10.0 |
| `L` alone | 12.3; 19.5 | 10.2; 17.2 |
| `L` alone, with the cores swapped | 12.2; 20.2 | 9.2; 16.8 |

In the first pair, handshakes with the usual relays in the first 6 s fell from 1.32 to 1.05, and 91% had reached the first relay after 4 s, against 72%.

## What it costs

- **`L` loses in the simulator,** where a handshake is cheap. A crowd of six sends 27.1 messages with it and 25.3 without, so that case now sends more than the 26.3 before.
  If the first relay is dead, agreement takes 0.2 s longer, and 0.4 s in a crowd. If it tampers, 0.7 s.
- **`R`** can put a conviction off for 30 s in a crowd, or for the rest of [the 100 s](a-storm-that-ends.md) while a peer sleeps. Receipts that come within 10 s of an edit do not wait.
- **`H`** adds a head to some reads. A first form asked for them on every return, and cost 7% more bytes.
  A second asked for them at any time, with no gain that we had measured. `chatter-fills-a-slow-link` then failed at its first seed, so we kept the rule to returns. That does not mend the scenario, which fails about one seed of 16 either way.

The new timing also showed two older bugs: [an awake author that was not told](bugs/an-awake-author-is-taken-for-a-sleeper.md), and [a greeting whose answer was lost](bugs/a-greeting-is-answered-on-a-closed-relay.md).

## What failed

| Tried | Result |
|---|---|
| [Doubt the first relay sooner](../lab/trials/doubt-the-first-relay-sooner.patch) | A p99 of 13.9 s beside 12.6, in one pair. More honest vaults dial the second relay |
| [Close the muster later](../lab/trials/close-the-muster-later.patch), since only authors wait for that | 16.5 s beside 14.6, and "synced" 2 s later, in one pair |
| [A hurried redial ignores stalls](../lab/trials/a-hurried-redial-ignores-stalls.patch) | 14.8 s beside 15.0 |
| [Three small rules](../lab/trials/three-small-rules-for-a-return.patch). A holder leaves the further mailboxes to the depositor for 4 s | 0.2 fewer notices for 0.4 to 0.8 more reads |
| A notice makes a device look for deposits again | No count moved |
| A relay that spoils a letter loses its head start | 0.1 s of 8. The last device to come is sent nothing that it could reject |
| A check-in in place of the first read | Not built. The read is what keeps a restored disk from overwriting edits in its own slot |

## What stands in the way

1. **The slowest 1% are mostly vaults that need the second relay, as when the first lies. They finish when the crowd does.** In a run whose processors were full for 10 s, the twelve slowest vaults all finished between 9.9 and 10.4 s.
   Most had been on the first relay since 3 s. Their wait of 3 s for it took 5 to 7, since [the clock stands still](starved-devices.md) on a starved device. So the p99 is the time for all the work, and only less work lowers it.
2. **In those seconds a device sends about five messages,** and needs three. In a profile of the first 8 s, dials took 14% of the devices' time, steps 31%, taking in letters 14%, and the lab's own watching and editing 11%.
3. **Slots are checked 10 to 15 times a device.** A slot with a statement that its reader has not had comes from each of six mailboxes. Most renewals sign a fresh statement, and only those that go together after a crowd reuse the closing one.
   Reusing it for the rest should save most of those checks. It was not built, since [a wider form of that](crowd.md#options) once hid a restore.

**Wrong guess.** That the 45 messages were what made the crowd slow. Most of them are sent after the last device is current.
