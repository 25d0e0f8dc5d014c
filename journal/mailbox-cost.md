# What a wake costs a mailbox

**Decision.** Receipts that go by datagram share a signature. A bounded memory holds indexes, heads and small parts, and answers reads without waiting for a write.
There is no second store. Requests that wait for one box share a commit. The [format](../docs/spec/datagrams.md#batched-receipts) and the [settings](../docs/operate/servers.md#memory) are in the manual.

## The problem

Datagrams took the handshake out of a wake, and made an empty one five times cheaper. The targets were 15 times, and 10 with one missed edit.
What was left was a signature for each receipt, lookups in Pebble, and a goroutine for each read, which had to be able to wait for its box's writer.

An earlier trial by a model put an empty wake at 50 µs by datagram, 23 with receipts in trees, 46 with indexes in memory, and 16 with both. One edit took 73 µs from Pebble, and 34 from a flat file.
Its roofline for an empty wake was 13 µs: a receive, a send, four sealings or openings, a lookup and a share of a signature. Each of these designs was measured again, below.

## Each change by itself

Microseconds of the mailbox's processor time for each, in every run. `keystead-lab mailload --boxes 60000 --readers 20000 --duration 2s` draws readers by Zipf's law, and checks every answer.
The mailbox had one core of a shared machine, at load averages of 60 to 300, so compare ratios. The first and last rows took turns. The others had only one or two runs, for lack of a free core.

| | Empty wake | One edit that it has handled since it started | One edit, just after a restart | Check-in with an edit |
|---|---|---|---|---|
| `22f47cc`, a new connection for each | 362, 350, 350 | 373, 347, 387 | 383, 354, 370 | 482, 454, 475 |
| Datagrams alone | 71, 71 | 117, 99 | 118, 117 | 180, 182 |
| and trees, with 1 MiB of memory | 38 | 73 | 78 | 171 |
| and the memory, with no trees | 60, 58 | 67, 66 | 89, 85 | 186, 176 |
| Trees, and only indexes in memory | 27, 25 | 76, 82 | 84, 82 | 151, 160 |
| and a log for heads and parts | 29 | 46 | 67 | 163 |
| Trees, and the whole memory | 26, 26 | 38, 42 | 56, 57 | 153, 150 |
| and indexes read at the start | 21 | 41 | 62 | 163 |
| **`2b78f4df`**, which also sends an answer in one call | 21, 21, 20 | 35, 33, 32 | 56, 53, 52 | 159, 154, 152 |
| Gain, pair by pair | 16.6 to 17.3 | 10.4 to 12.3 | 6.7 to 7.1 | 2.9 to 3.1 |

So the target for one edit is **missed when the edit must come from the disk**: after a restart, or when devices want more than the memory holds. For the second column each box was read once beforehand, which leaves in memory what a deposit would have.
Reading heads at the start too would fill the memory with what nobody asks for. Reading only the latest was not tried.

In a profile of the row with trees and the whole memory, a wake with an edit spent 47% in sending, which on loopback includes delivery, 12% in reading the box, and 4% in signing.
A check-in spent half its time verifying its slot's signature, so its roofline is about 75 µs. The 1,000 edits a second of a breach day, each to six of 40 mailboxes, take 2.4% of a core at each.
By TLS a check-in costs what it did: 175 to 191 µs on an open connection, before and after, in three runs side by side.

## The log lost

[The trial](../lab/trials/mailbox-log.patch) appends heads and small parts to a file, and reads them from the page cache. It was slower than a map, and was not yet a product: it would need checksums, trimming,
a share of `--max-disk`, an answer to a full disk, and reads that never block. It would also write each deposit once more. What it has in its favour is that the kernel manages the memory, with no slack for a collector.
But a device that wakes wants what was deposited lately, which the memory has from the write.

The memory drops values at random. A ring outside the heap would need no slack, but each deposit writes its index anew, so the ring would push out idle boxes' indexes. That was reasoned, not built.

## Reads that do not wait

A model's second reading of the design had shown three ways in which such a read harms an honest mailbox. Taking the time before the marks gives an "out of order" proof, and so does taking it after.
Fetching a head after a newer deposit looks like damage, and the box is discarded.

- One short lock covers a whole read from memory, its time included. A writer takes it after the fsync, to publish and to date its own receipts, and only then sends its notice.
- The design had only marks and time under that lock, with heads checked against them afterwards. But a part has no digest in the index, and one head can come under two counters. Taking the contents under the lock needs no check. Past 48 KiB a read goes the slow way.
- The memory is filled only under the box's own lock, so no old value can overwrite a newer one. A mismatch is read again from Pebble before it counts as damage.
- A signature no longer names one receipt. A device dropped a second leaf of a tree as known, although it convicted, and now compares leaves.
- The design had not foreseen that an earlier release drops a whole letter for a receipt that it cannot decode, and with it a removal. Such receipts travel under keys that it ignores.

Six faults were planted, one at a time, and the tests caught each: the time taken after the lock, or before the commit; no second look at Pebble; a copy kept after a deletion; receipts named by signature; answers sent after a refusal.

**The price.** A receipt grows by up to 160 bytes, only while the mailbox is busy. Damage on disk is found later, once the memory has dropped its copy. The collector's slack comes on top of the memory's limit.

## Commits

Pebble already shared an fsync among boxes. One box's requests each waited for their own, since its lock is held across it, and so did one connection's. Releasing that lock early would need a chain of states that are not yet durable.
Instead, whoever gets the lock next does the work of all who wait, in one draft with one commit, and a connection hands over up to 16 requests that came behind an Upload.

| 2 MiB in 32 uploads, with 300 ms added to each commit; one run | 4 in flight | 16 |
|---|---|---|
| An fsync each | 9.7 s | 9.7 s |
| Shared | 4.9 s | 1.2 s |

A window costs two fsyncs, since its first request does not wait for company.

## A false alarm

`lab/powercut` reported a signed slot as lost. It read slots by repeating their first check-in, and a repeat is no longer shown its own head. The disk had the slot and its part. The check now sends a read.

## Memory

One run each, with 150,000 boxes drawn evenly, before the collector's slack was halved. The peak is of resident memory, through reads and deposits, with few connections open.

| Settings | Leases | Peak | Empty wake; one edit |
|---|---|---|---|
| Defaults | 1,000,000 | 1,271 MiB | 26; 97 to 114 µs |
| Those for 512 MB | 99,000 | 272 MiB | 36; 121 to 137 µs |

There every box had an edit that was wanted, which is more than either memory holds.

## Peaks with the documented settings

With the defaults, a mailbox of 150,000 vaults and a million leases peaked at 1.3 GiB. With [the settings for a host of 512 MB](../docs/operate/servers.md#memory), one of 150,000 vaults peaked at 222 MiB in a storm of wakes, check-ins and dials.
A read that misses `--wake-cache` costs two to three times as much as one that hits it.
