# The mailbox's signatures and garbage

**Decision.** The mailbox signs with Go's `crypto/ed25519`. A library twice as fast was tried, and taken out because it is hardly
maintained. Batch verification was not built, since it accepts signatures that devices reject. The tail was shortened by making half
the garbage.

## The problem
On one machine the mailbox managed 4,310 to 5,197 check-ins a second against a target of 5,000, with a p99 of 23 to 54 ms
against 20. All figures here come from a faster one (AMD EPYC, family 26), shared with other jobs, where **the old code
meets both targets already**. So they show a gain, and do not show that the slower machine now passes. The load is that of
[the store's journal](mailbox-store.md). At 7,000 a second this core is about as full as that one was at 3,000.

## Signatures were 56% of a saturated core
Checking the slot took 39% and signing the receipt 17%. Two runs of each, in µs:

| | Sign | Verify |
|---|---|---|
| `crypto/ed25519` | 22, 24 | 53, 41 |
| CIRCL 1.6.5 | 18, 18 | 39, 39 |
| **curve25519-voi**, with its default rules | 10, 10 | 25, 25 |

Batch verification was not built. It multiplies by the cofactor, so it accepts signatures that devices reject, and a
member could make an honest mailbox pass one on and look like a forger. For the same reason voi runs with its rules for
`crypto/ed25519`. A test compares the two on points of small and mixed order and on non-canonical encodings, and fails
under the ZIP 215 rules. Signatures are deterministic, so a fuzz test compares them byte for byte.

**We took it out again.** It has no tagged release, the commit that we pinned is from September 2023, and the one
change that we found since, in November 2025, adds `String` methods. That is too quiet for code that handles a server's
key, when `crypto/ed25519` meets the target on this processor. The version with it is 481446e, and the "new" figures below have it.

## The tail is garbage collection
We logged flushes, compactions, slow fsyncs, collections and slow check-ins on one clock, at 7,000 a second. Nearly every
check-in over 10 ms fell in or just after a collection, of which there was one every 3 s. While it marked, fsyncs of the log
took 6 to 9 ms. We think that the syncing thread waits for the kernel to take the core from the marking one.

| Tried | p99 at 7,000 a second, ms | |
|---|---|---|
| `GOGC=1000` | 20 against 19 | 1.6 GiB. This one run misled us into clearing the collector, and we cannot explain it. |
| `GOMAXPROCS=2` on the one core | 15 against 30 | the slowest check-in at saturation took 990 ms against 299 |
| A 100 µs scheduler slice for the thread in fsync | 17, against 12 in an earlier run | no clear gain; not committed |
| **Half the garbage** (7558779) | 9.8 against 10.0; 9.2 against 14.5 | about 5 kB for a check-in, from 10 |

## Figures
`keystead-lab mailload` with its defaults, in the order old, new, new, old, old, new, at load averages of 5 to 8.

| | b13173b | 1a25349 |
|---|---|---|
| Saturated, a second | 10,414; 11,019; 10,926 | 11,565; 13,849; 14,075 |
| p50 at 3,000 a second, ms | 2.1; 2.1; 2.1 | 2.2; 2.2; 2.2 |
| p99 at 3,000 a second, ms | 4.3; 5.5; 7.9 | 4.8; 6.5; 3.8 |
| p99 of a wake at 1,000 a second, ms | 8.3; 14.5; 10.0 | 10.0; 9.8; 12.3 |
| Wakes for a second of CPU | 2,176; 2,015; 2,139 | 2,154; 2,055; 2,358 |
| KiB for a watcher | 8.1; 7.9; 8.5 | 8.5; 8.3; 8.2 |
| MiB at the end | 471; 469; 466 | 451; 469; 471 |

With `--rate 7000 --duration 12s`, both at once on separate cores:

| | b13173b | New |
|---|---|---|
| Saturated, a second | 10,056; 10,467; 10,421 | 11,736; 14,219; 13,138 |
| p99 at 7,000 a second, ms | 17.9; 13.7; 19.4 | 13.9; 9.0; 16.2 |

The rate is up by 11 to 36%. The tail is shorter on a full core and unchanged on a half-empty one, and wakes are no cheaper.
With the new signatures alone, one such pair had 57 ms against the old code's 15.
