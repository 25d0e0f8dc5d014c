# A first sync on a distant link

**Decision.** The request to pair travels with Hello. A newcomer's window runs ahead of a rising rate. No transfer tries another source while its rate
rises, or for 40 round trips once it is quick. A newcomer still leaves the pairing's connections and dials the vault's own, which costs two round trips.

## The problem

With 7,000 records at 370 ms, a first sync took 8.4 s for 1.4 MB, and git's clone 5.2 s for 3.9 MB. A log of every message showed where the time went.

| Step | Before | After |
|---|---|---|
| Hash the passphrase | 0.09 s | while dialling |
| Dial, and pair | 4 round trips | 3 |
| Dial the vault's servers, and greet | 3 | 3 |
| The transfer | 15.4 | 8.2 |

TCP starts with 14 kB and doubles that in each round trip, so 1.4 MB needs seven. With the six before them, the floor of this design is 13 round trips, or 4.8 s.

- **The window starved TCP.** It held 2.6 round trips' worth at the rate last measured. That measure is over a round trip old, and by the time that
  the answers come TCP could send four times as much. So the rate grew only 1.6-fold in 0.46 s. At 150 ms the window is five round trips' worth, which hid this.
- **A trial came at the worst moment.** After 3 s the device tried its second relay, just as the first had reached full speed. It asked that
  cold connection for 510 kB, and waited 2.3 s.

## What was tried

One run each, on a busy machine.

| Change, each added to the last | 370 ms | 150 ms, 3,000 records | Verdict |
|---|---|---|---|
| None | 8.44 s | 2.21 s | |
| Earlier request; the window grows by the rate's last rise; no trial while it rises | 5.27 | 1.94 | a 256 kbit/s link looks rising at first too. Short wakes then lost more in flight: 1,559 kB for 1,460 |
| Only above 48 kB a second | 5.56 | 1.93 | |
| But at any rate for a newcomer, which has no password to hold up | 5.41, 5.33 | 1.95, 1.95 | 3 MB up to four peers at 2.6 Mbit/s went up twice in 4 runs of 9, and took 25 s for 16 |
| The window runs ahead for a newcomer only | the same | the same | kept: that upload went up once in 10 runs of 10 |

Trials also slowed attachments on fast, distant links. These runs were not side by side.

| Attachment | Plain TCP | Before | Window runs ahead | And 40 round trips before a trial | The same, but it does not run ahead (kept) |
|---|---|---|---|---|---|
| 20 MB, 20 Mbit/s, 150 ms | 9.2 s | 12.4 | 11.7 | 10.5 | 10.5 |
| 20 MB, 20 Mbit/s, 300 ms | 10.5 | 16.3 | 15.9 | 12.5 | 13.1 |
| 5 MB, 5 Mbit/s, 370 ms | 10.3 | 19.2 | 13.0 | 12.3 | 13.8 |

That wait is for sources above 256 kB a second, and 12 s at most, so a liar must deliver 3 MB to earn all of it.

## Not built

| Option | Would save | Why not |
|---|---|---|
| Fetch through the pairing's connections | 2 round trips | The scheduler would need paths that belong to no place. The owner spends longer comparing the check words. |
| Dial the listed servers while pairing | 1 or 2 | Only with a list so short that the vault's servers can be guessed. |
| Fetch through both relays at once | 1 | See [several sources](bulk-sources.md). |

## Wrong guesses

- That the request could leave before the passphrase was hashed. A phone that then ran out of memory would have been admitted, and its name taken.
- That running ahead was harmless above 48 kB a second. Over a thousand simulated histories and the cost test agreed, and only real programs on a third link showed otherwise. The likely cause is
  that a reader with 3 s of data queued asks for nothing meanwhile, and so loses its turn to another.
- That a rising rate could put a trial off for a fixed while. A liar could then dodge most trials with one quick answer now and then.
