# Making a device quick

The [baseline](baseline.md) took 5.0 to 6.5 ms (p50) and 7.8 to 11.7 ms (p99) to get an edit onto four other devices.
Figures here are from an idle 32-core virtual machine unless they say otherwise. On a busy one the same benchmark gave
anything from 4 to 16 ms, so no gain could be judged there.

## Finding the cost

A CPU profile of the devices misled: its largest item was Ed25519 verification (21%), and bbolt had 8%. A timeline of
one edit, from timestamps in all five processes, showed what the edit waited for:

- Two commits in a row, on the origin and then on the receiver, of 0.8 to 2 ms each. bbolt writes about ten scattered
  pages and flushes twice, where one flush of one block takes 0.14 ms.
- Three mailbox deposits were signed and sealed before the edit left. Their flushes then met the receivers' on the
  one disk, and twelve notices, each with a signature, queued for the lock that a reader needs.

## What was done

| Commit | Change | p50, ms | p99, ms | In turn with the baseline's |
|---|---|---|---|---|
| `f00b0f3`, `f33cd3c` | Small commits go to a tail file with one flush; mailboxes get an edit 10 ms after the relays, if a peer still lacks it | 2.96, 3.31, 3.19 | 4.64, 5.77, 5.46 | 5.01, 5.42, 5.57 / 7.69, 8.89, 9.06 |
| `0d8585f` | With acknowledgements sent to the author alone ([chatter](chatter.md)) | 2.89, 3.31, 3.26 | 4.88, 5.42, 5.21 | 5.82, 5.74, 6.12 / 9.00, 8.48, 9.13 |
| `39a978c` | The tail is folded into bbolt in a pause | 2.97, 3.04, 2.93 | 5.07, 4.78, 4.85 | 5.81, 5.75, 5.09 / 9.19, 8.93, 7.74 |

The first row is of 600 edits a run, before those two commits were rebased, against `98f8af1`, which is as untuned as the
baseline and has more benchmarks. The two were not measured apart. The others are of 1,000 edits. The last two steps lie
within the spread between runs, so only the first is a proven gain. In all, p50 fell 1.9 times and p99 1.8 times.

**The tail** keeps the order of work: it is flushed before anything is sent. It costs a second file with a format of
its own, so it is tested against a model across crashes and torn writes. Keeping a bbolt transaction open in place of a
map of recent values was rejected on paper, as a failed write would then need a rollback and a replay. The first version
folded during any commit that held no edit; the slowest edits still had commits of 2 to 3.5 ms, so it now waits for 50 ms of quiet.

**The head start** helps only while all devices are online and near. A peer that only a mailbox reaches pays 10 ms.

**Large values** have a bbolt bucket each, since adding a value rewrites its neighbours in the page. **Signatures** of a
page are checked on all processors. Neither was measured alone on an idle machine.

## What is left of an edit

For the slowest receiver of a middling edit, with tracing on: 0.44 ms to build and sign, 0.58 to commit, 1.44 to travel
and verify, 0.79 to commit, and 0.37 until the app has read it. Of the 1.44, verifying is about 0.3; the rest is probably
sleeping threads being woken in three processes. `GOGC=400` gave 3.23 / 5.01 ms and `GOMAXPROCS=4` 3.58 / 5.83, against
3.54 / 6.20 in the same run. A library should set neither.

## Misses

**Reconnecting from a cold process** takes 42 ms against a target of 20; a running device takes 11. A trace on a busy
machine gave about 12 ms to start the lab's program, 2 to open the store, 20 to 30 to decrypt and index all 3,000 records,
and 10 for the network. The index takes 4 ms in a warm process, so most of that is likely fresh memory. It is built under
the vault's lock, so the network waits for it.

**An empty wake** costs 21 kB of IP bytes against a target of 16. With no peer online it is 17.5: 10.6 kB in five TLS
connections with three check-ins, and 6.9 kB of TCP and IP headers. Four peers' greetings and answers add the rest.
Certificates are minimal already, and there are no tickets. We tried fewer connections, by changing `relayCount` and
`mailboxCount`. The third wake in a row took 23.0 kB as it is, 20.0 with one relay, 16.5 with one mailbox, and 13.7 with
one of each. Only the last meets the target, and it gives up what
makes a dead or lying server cost no time ([relays](relay-copies.md), [mailboxes](mailbox-watching.md)). Direct links add 34 kB
for four QUIC handshakes. Punching waits 2 s so that a short wake is spared them. Discovery on the local network does
not wait, since a one-off `sync` would miss a peer that has no other path. No change made for speed moved these figures by more than 1 to 2 kB.

## Found on the way

The history benchmark kills a device and opens its folder at once, and got "open in another process". A killed
process's memory map holds bbolt's lock for a moment after the folder's own lock is free. The store now waits for it.
