# How the lab holds 20,000 real devices

**Decision.** Every lab process derives the whole plan from the seed, so a run needs no coordinator. Devices are the real library, many
to a process, and faults act on their sockets and clocks. In a large run on one machine they do not fsync, since one disk cannot do
that for 20,000.

**Problem.** Run 20,000 instances of the real library and 150 server processes on one machine, or the same run on a
thousand machines with no channel between them, and have faults mean what they say.

## Choices

| Question | Chosen | Why |
|---|---|---|
| Who decides what happens | a plan derived from the seed, whole, in every process | no coordinator to lose; planning 20,000 devices takes a fraction of a second |
| Pairing across machines | the newcomer lives with its sponsor | the code is random, and nothing else could carry it |
| A wiped device | a new device in the plan; the old identity stays paired | that is what a lost phone looks like to its peers |
| Freezing one device of a thousand in a process | its sockets and its clock block | SIGSTOP would freeze them all |
| A server offline | every device's sockets drop its traffic, by the plan | needs no firewall and no help from the server, and is silent, as a real outage is |
| Copying a running device's disk | copy it until a second reading agrees, freezing the device if the first try fails | needs no knowledge of the store, and gives a state that really existed |
| Describing the run | `merge` derives it from the plan | a destroyed machine then takes only its own observations with it |

## One disk cannot fsync for 20,000 devices

The first full-size run had every device fsync. The disk levelled off at about 19,000 writes a second, the machine had
19,900 threads of a possible 32,768, nearly all waiting, and edits fell a quarter behind their schedule; we stopped it.
Even `everything`, with 2,136 devices, showed it:

| Devices' fsync | Edit to peer, p50 / p99 | Violations |
|---|---|---|
| on | 738 ms / 25 s | 83 |
| off | 4.3 ms / 2.8 s | 9, of which the two that we traced were the lab's own (below) |

Real devices have a disk each, so this measured the lab. We considered three ways out and built one:

- Stores in tmpfs: no change to the product, but it is often tiny in containers, and hides the same cost less openly.
- Syncing only commits that store revisions: by our estimate a reunion of 20,000 devices would still need 40 s of disk.
- **No fsync for devices in a one-machine run of over 500**, stated in the report. A kill keeps the page cache anyway, so
  no test is lost, but latencies leave out the flush. Mailboxes, and devices on many machines, always sync.

The store has since come to need fewer flushes. We have not repeated the full size with `--fsync`.

## Mistakes of the lab that looked like faults of the product

- **Findings were matched by ID and count.** A restored disk counts from one again, so its flags went unrecorded.
- **Presence was recorded before disconnecting.** On a busy machine a device spoke for 2 s more, and its peer's true
  claim to have heard it was judged false.
- **One goroutine both read findings and asked for status.** Waiting for a busy vault's lock made flags look late.
- **A newcomer was watched only once `Join` returned**, and was blamed for forks that it had flagged meanwhile.
- **A pairing interrupted after admission** left a member with the newcomer's name, so each retry was refused.
- **Relays also listen on UDP**, on the ports that devices had been given.
- **The checker** took seeded revisions, once a newcomer had fetched them, for ones that seeded devices had skipped.
- **A busy device's disk never held still.** With 180 MB vaults and 60 edits a second, 100 readings never agreed.
- **A wiped device's sponsor could be lost to a later event**, so that its pairing lasted to the end of the run.
- **The report credited lies with what the lab had done**: `server-reset` for a wiped mailbox, a drop for a paused one.
- **Edits that the lab gave up were recorded as failed**, and the checker took them for refusals. They are now only counted.

We also guessed that `nice` would protect a run from other jobs on the machine. It did not: the kernel grouped processes
by session. Full-size figures need a machine to themselves.

## The lab's own processor time

`offline-week` at a tenth of its size (2,004 devices, 20 servers, 4 cores), with `--profile`, in alternating runs:

| Seconds of CPU in the devices' processes | Before | After |
|---|---|---|
| All | 76.1, 75.9, 76.7 | 71.2, 72.9, 71.2 |
| Sampling links and traffic | 3.0, 2.9, 3.2 | 0.6, 0.7, 0.6 |
| Unlocking, reading, saving and locking for edits | 8.7, 8.2, 8.8 | 8.1, 8.1, 8.2 |
| Asking for status | 1.7, 1.4, 1.6 | 1.6, 1.4, 1.3 |
| Writing the record | 0.3, 0.3, 0.3 | 0.2, 0.2, 0.3 |

We had guessed that reads and recording were the waste. It was two maps built and sorted for every device twice a second.
The read before an edit is the decryption that the edit would need anyway. Keeping devices unlocked would save some of
it, but changes the load: an unlocked device merges all that arrives. We did not try it.

## Records

A hundredth of `many-machines` (200 devices on 10 shares, 10 servers on 10 more, 13 minutes) left 307 kB: 27 kB for a
share of 20 devices, 2 to 6 kB for a server's. Extrapolated to 850 and 150 such shares, that is about 24 MB.

With the reasons of rejections recorded too, and with 2 of the 10 servers lying throughout, a share of 20 devices left
36 to 45 kB. Extrapolated in the same way, that is about 35 MB.

Machines' clock offsets are not estimated. With one exchange of a few messages per pair of machines and round trips of
40-150 ms, we expected an estimate no better than the clocks.
