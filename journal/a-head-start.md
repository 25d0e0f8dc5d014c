# A head start for a newcomer

## The problem

A first sync of 3,000 records, 150 ms away, took longer than git's clone. Compression cut its bytes from 839 to 363 kB, and its time only from 2.29 to 2.11 s: it is made of round trips.
The packets showed 3 to pair, 2 to dial the vault's own places, 1 for the offer, 6 of slow start and 1 or 2 to leave word. The roofline is 1.05 s.

## The options

| Option | Saves, by arithmetic | Why not |
|---|---|---|
| Dial spare connections during the pairing | 1 or 2 round trips | A real owner takes many seconds to confirm, and servers close a connection that says nothing |
| Give the scheduler the pairing's path as a link | 2 | It would need a fourth kind of link, and still pay for the offer and one connection's slow start |
| Send the vault unasked, behind the welcome | 3, and the slow start overlaps the dial | chosen |

The sponsor knows what a newcomer lacks: everything. It seals a bundle's envelopes, which the newcomer checks like any bundle's, so nothing new is trusted. The newcomer dials meanwhile, with its fetching paused so that nothing comes twice.

## Figures

`keystead-lab link first` on a busy machine: p50 (worst) in seconds, of three samples clean and five otherwise.

| | Clean | Lossy | Reno |
|---|---|---|---|
| Before | 2.29 (2.45) | | |
| Compression alone | 2.11 (2.28) | | |
| A head start on one connection | 1.36 (1.46) | 2.22 (2.98) | |
| On four, as built | 1.43 (1.59) | 2.47 (3.05) | 2.57 (3.79) |
| Git | 1.96 (1.99) | 2.73 (3.53) | |

I expected four connections to beat one. They bring the data two round trips sooner, but the join then waits for its first slots in the mailboxes, four round trips after the welcome. So at this size they gain nothing, and cost 22 kB. They stay because that wait does not grow with the vault, and slow start does.
With other seeds, 3,000 records took 1.54 s (1.55) to git's 1.86 on cores of their own, and 8,000 took 1.78 (1.79) to 2.29.
At 256 kbit/s one sample took 13.1 s with a head start and 13.3 s without.

## What failed

The first head start had no statement. A vault that had erased history then sent its snapshot in vain, since the newcomer took none of it, and fetched it all again. The benchmark's vault has no checkpoint; a test with one found it.

## Limits

Above 2 MiB, about 10,000 records, past which nothing is compressed, none is sent: a relay queues 4 MiB for one sender, and the round trips matter less. A server that stops forwarding costs two seconds, and the part of a page that had come.
