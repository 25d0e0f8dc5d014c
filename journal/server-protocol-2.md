# Reads, ranges and slow links in the server protocol

**Decision.** Looking at a mailbox is a read, and its receipt signs a nonce that commits to the receipts that the reader
holds. The first request leaves with Hello. Parts are byte strings that grow by appended ranges. Small packets overtake
large ones at both ends, and a connection is judged by what the whole link carries. [The protocol](../docs/spec/server-protocol.md) has the bytes.

## The problem
In version 1 every look was a signed, durable write, because only two writes that a mailbox hid from each other made
receipts that contradict. An empty wake cost three mailbox fsyncs, and its first answer came after four round trips. A part
of 256 KiB moved whole or not at all, which is 33 s at 64 kbit/s, on a phone that wakes for ten.

## Proving a stale read
A stale answer to a read is a receipt that was true once. To convict, something must show when it was signed.

| Option | Verdict |
|---|---|
| Write whenever a read looks stale | a liar tells the truth to writers alone |
| Put the held receipt in the request | the mailbox sees which reads are tests, and passes those |
| The mailbox's time alone | a liar backdates. **Kept beside the nonce**: it convicts a careless lie that has ended before the next read |
| **A nonce that is the hash of a salt and the held signatures** | kept. It needs no clock, and every read looks the same |

The nonce commits to signatures and not to marks. A member can predict the marks that a box will have after its own next
deposit, so it could commit to them, read, deposit, and frame an honest mailbox. It cannot predict a signature.

Three things could still have convicted an honest mailbox. Each has a test.
- **A read that sees a write before its fsync.** Pebble shows a batch before it is durable. Reads therefore take the box's
  lock, which a write holds until then. Fetches sign nothing, and do not.
- **A box that does not exist.** The obvious incarnation for it is a fixed one. That would be alive before the box is made
  and after it is deleted, so it and the real one could each follow the other. Each such answer draws a new one.
- **A clock that steps back.** A receipt's time is never less than the last one's.

The model-written property test `TestAnHonestMailboxIsNeverConvicted` mixes reads with restarts, restored stores, failed
writes, deletion and jumps of the clock. A proof with the largest probe is over 8 KiB, so the limit on an act of evidence rose to 16.

## Ranges
| Option, on paper | Verdict |
|---|---|
| Many small parts | 16 MiB in 8 KiB parts is 2,048 lines in an index that every deposit rewrites, and a keep list of 16 kB |
| One value, rewritten for each range | a 1 MiB part in 8 KiB ranges writes 64 MiB |
| Ranges towards a declared size, joined at the end | the first draft. A restarted writer must make the same sealed bytes again, and a reader gains nothing until the end |
| **Appending, in stored blocks of 64 KiB** | kept. A range rewrites at most one block. Devices seal a part in separate pieces, so any prefix is of use |

Each range is signed by the slot's key. Trusting a connection that had checked in would have cost a write at every wake,
since any reader of the box can replay a slot.

## Slow links
One device, 150 ms from two relays, with the kernel's TCP and a drop-tail queue of 48 kB. A sender queues 680 kB in packets
of 17 kB on the first relay, all at once, and then a 900-byte packet every 3 s for a minute. The slow device also sends one
on the second relay. One run of each.

| Link | Version 1 | Version 2 |
|---|---|---|
| 256 kbit/s down: slowest small packet | 19.6 s | 2.4 s |
| 256 kbit/s up: the same | 2.9 s | 2.2 s |
| 64 kbit/s down: small packets that came; connections given up | 0 of 20; 1 | 18, in 4 to 12 s; 0 |
| 64 kbit/s up: bulk that came; connections given up | 221 kB; 2 | 408 kB; 0 |

Version 1 allowed a Ping time for its own connection's bytes at 128 kbit/s, and none for the others'. The delay that is left
at 64 kbit/s is the link's own queue, up to 6 s, the kernel's 16 KiB, and the frame being written. Only keeping less in
flight removes that, which is the exchange's job. The price is that a dead connection can take 14 s longer to be noticed
while a slow link is busy. On a link that carries 512 KiB meanwhile, other connections excuse nothing.

Small packets go first within each sender's lane, and not across senders. Otherwise one member's flood of small packets
would stop everybody's bulk.

**What a connection costs.** Between Linux machines, connecting, joining and leaving took nine packets and about 1,380 bytes over IPv4, 800 of them the TLS handshake. That was not measured again for 0.6.0.
