# Overloaded mailboxes

**Decision.** Four small changes keep an overload from feeding itself so fast. They did not end it: [shedding dials](shedding-dials.md) came later.

1. **Fewer dials.** A mailbox that answered the device's last datagrams on this network has 1.5 s, not 0.3, before it is dialled. While full datagrams come from any server it has 4 s, except for a deposit. Neither holds [during a `sync`](bugs/sync-ends-before-a-spared-mailbox-is-dialled.md).
2. **Paced handshakes.** While a mailbox's reader is behind, each of its loops starts 400 a second at most.
3. **Fewer notices.** It then also repeats a notice once, not three times.
4. **Slower repeats.** While a server is spared a dial for over 1.5 s, the waits between tries grow fourfold, not twofold.

**Problem.** The sudden storm had met its target on loopback. Run whole on 255 machines, with round trips of 40 to 150 ms and 0.5% loss, it missed: 12.9 s at p99 and 35 s at most, for 5 and 30.
[Light devices](light-devices.md) made 14.8 dials each, where they need 2.6. Every living mailbox dropped most of its datagrams, and sat at its limit of connections to the end.

## Where the work went

These are counts from three fortieths of the storm on real machines, before the changes, in the second of two runs.

- **The start.** Of a device's 5.7 first reads, 2.4 led to a dial, those to dead mailboxes included. A full queue holds a datagram for 200 ms, and a device that had heard nothing dialled all its mailboxes after about 340.
- **What keeps it going.** A refused dial, or ten seconds of `busy`, takes the path down. It then needs a ping and a read before the request is made again.
- **What still came 20 to 25 s after the last return.** A mailbox read 11,600 datagrams a second: 3,000 pings, 3,000 check-ins, 2,600 asks and 2,100 reads among them. It served 380 check-ins.
  It also accepted 6,300 connections a second, shook hands with 680, and closed 1,400 to make way.
- **What it sent.** Up to 21,500 notices a second, of which three in five were repeats. Later, 14,000 calls for absent peers.
- **Its time.** The port's reader had 29%, the store's requests 28% and TLS handshakes 18%. Sending datagrams, for all of them, was 17%.

## Options

A model runs six real mailboxes at a thirtieth of the load, with 2,971 light devices and 100 ms of delay. Each sleeps for a guessed cost of what it does, and has a thirtieth of the connections.
So it shows how the rules feed each other, and not what a core can do. Its counts are close to the real ones. The machine was busy, and timers ran up to 0.5 s late at p99. Six runs in which they ran seconds late are left out, and so are two with dearer costs (20.8 s at p99 before, 12.4 with `bc`). Other mixtures gave 1.6 to 3.1 s.
[The patch](../lab/trials/overloaded-mailboxes.patch) for `48f35037` has the model, the counts and every option. `STORM` takes the letters, and `STORM_SCALE` is 30.

| | Letters | Runs | p99, s | Slowest, s | Dials | Datagrams |
|---|---|--:|---|---|---|---|
| Before | | 6 | 6.2 to 7.7 | 12 to 24 | 12.4 to 13.8 | 80 to 90 |
| 1.5 s before any dial | `c` | 1 | 5.9 | 10 | 11.9 | 81 |
| 8 s while full datagrams pass | `b` | 1 | 7.4 | 14 | 11.3 | 86 |
| Both | `B` | 4 | 2.2 to 3.1 | 8.8 to 14 | 9.9 to 10.4 | 81 to 83 |
| Both, with 4 s: **the first change** | `Bq` | 2 | 2.7, 3.5 | 10, 9.2 | 10.8, 11.0 | 85 |
| The second alone | `h` | 1 | 3.5 | 9.6 | 11.3 | 80 |
| First and second | `Bqh` | 2 | 1.8 | 10 | 9.0, 9.2 | 81, 82 |
| First and third | `Bqn` | 2 | 2.3, 3.1 | 9.6 | 10.0, 10.2 | 81, 82 |
| First and fourth | `BqR` | 2 | 2.6, 3.2 | 10, 11 | 11.6, 10.6 | 82, 75 |
| The first three | `Bqhn` | 4 | 1.5 to 1.9 | 4.8 to 6.8 | 7.8 to 8.2 | 68 to 73 |
| **All four** | `BqhnR` | 2 | 1.4, 1.7 | 3.4, 3.9 | 8.4, 7.9 | 69, 65 |
| `B`, and a refused dial leaves the path up | `Ba` | 1 | 2.8 | 15 | 10.3 | 83 |
| Never dial for silence, which breaks the promise | `Zenr` | 1 | 1.3 | 4.0 | 3.2 | 63 |

Even in the last row a mailbox was busy for 25 s, so the storm is more than it can serve at once.
The 8 s lost because the scheduler finds a mailbox late after 5: a `sync` could have ended without one whose port had just been filtered. The fourth change is the least gain, and costs a few dials.

On real machines, three fortieths ran twice with each of four builds, at 90 ms and 0.5% loss. **None is the build that was kept.** They wait 8 s, `r` slows more repeats than `R`, and `s` sends datagrams outside the booth's lock.
"Taken" is the cores, of four, that the host took from the machines of two living mailboxes.

| Letters | Taken | Real devices: p99, slowest | Light: p99, slowest | Dials | Datagrams |
|---|---|---|---|---|---|
| Before | 0.1, 0.2 | 2.3, 12.3 s | 2.3, 21.8 s | 14.0 | 92 |
| | 0.1, 1.1 | 1.8, 17.4 | 1.4, 10.9 | 13.7 | 93 |
| `B` | 0.1, 0.5 | 1.4, 2.3 | 1.8, 9.6 | 9.4 | 85 |
| | 1.2, 1.6 | **8.6**, 21.9 | **7.4, 30.8** | 12.8 | 92 |
| `Bsn` | 0.5, 1.2 | 2.3, 15.4 | 2.1, 12.9 | 11.3 | 91 |
| | 0.1, 1.0 | 1.9, 2.3 | 1.5, 9.2 | 9.1 | 81 |
| `Bhsnr` | 0.3, 1.9 | 1.3, 2.3 | 0.8, 8.4 | 8.8 | 72 |
| | 0.0, 0.6 | 1.0, 1.8 | 1.6, 6.8 | 6.6 | 64 |

A mailbox filled with connections in all eight. `s` showed no gain that the host's share could not explain, and adds a second lock, so it was left out.

## What it costs

- Where UDP has just been blocked on a network that looks the same, the first wake waits 1.5 s, not 0.3. Where one mailbox has just fallen silent, it is dialled after 4 s, not 1.5. The next start waits as before.
- So a device whose program was started in vain during the outage, and is started again after it, spares a mailbox nothing until that has answered. The lab's storm has no such devices.
- Whoever keeps a mailbox's reader behind holds it to 400 handshakes a second for each core, and makes a lost notice take 2.8 s. `shareload` was not run again.

## Wrong guesses

- **That the mailbox left cores idle for a lock.** It used 1.43 of two, but its machine of four was nearly full: the network's tunnel took 0.9 of a core, and the host 0.4. With sends outside the lock, its peak was 1.62 and 1.68, as without.
- **That two earlier trials had lost for good.** The first change is close to [one](light-devices.md#what-was-wrong-in-the-product), and the second to [another](fair-shares.md#ten-times-the-load). Both were judged with no round trip, which is part of what makes an answer late.
- The first profiles showed an idle mailbox. They covered its first 25 s, and now begin when the devices return.

**Not tried.** Spreading the 25 s after which further ranks open; closing the idle connections of ticket holders; letting `busy` extend the scheduler's ten seconds.
