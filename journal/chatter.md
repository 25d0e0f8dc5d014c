# What twenty devices say to each other

**No longer how it works.** [exchange.md](exchange.md) has the present design. This is the record of what came before it.

**Decision.** Acknowledgements still go to the author alone. The rest of this is how version 1 worked:
[docs/spec/sync.md](../docs/spec/sync.md#exchanges) has what replaced it.

**How we knew.** Five-device tests passed. The lab then ran three vaults of 20 devices, all offline for 15 s with 20
edits each, followed by pairings and removals. It broke the 30-second promise: edit-to-peer p99 was 14 to 35 s, a
2.5 kB attachment took 47 s, and each edit cost over 4 MB. No server was lying.

**Wrong guess.** From reading the code we blamed acknowledgements going to everyone, and pokes that drew a greeting
which everyone answered. Both were real. We sent acknowledgements to "the sender and the authors" only, made a poke's
answer private, and measured no gain at all. Then we counted bytes by the function that sent them.

| Sent in the worst 10 s | After the guess | After counting |
|---|---|---|
| acknowledgements | 254,079 messages, 455 MB | 11,820, 20 MB |
| parts uploaded | 19,823, 258 MB | 2,333, 67 MB |
| answers to pokes | 16,600, 43 MB | too few to list |
| check-in replies | 153 MB | 55 MB |
| **edit to peer, p50 / p99** | **1.44 s / 22.1 s** | **11 ms / 0.80 s** |
| bytes per edit | 4.7 MB | 0.65 MB |
| violations | 14 | 0 |

One run each, on an otherwise idle 8-core machine.

- **Acknowledgements.** A page of catch-up has 19 authors, and a device that has diverged has done so from all 19, so
  "those who wait" was still everyone. Now only the sender hears at once. The rest hear after a delay that grows with
  the number of devices, so that many changes share a message.
- **Uploads.** Parts were split by which peer lacked them, so each acknowledgement regrouped and re-uploaded them, on
  all 20 devices. They are now split by log position alone, and other authors' revisions wait 10 s.
- **Pokes.** Hearing from a lagging peer restarted its back-off at the *fastest* step, so a slow peer was poked most.
  A peer that speaks is now left alone for 5 s.
- **Replies.** Three mailboxes were asked at once and each sent the same deposits. Check-ins that nobody waits for now
  take turns.
- **Chunks** were asked of any peer without a gap, including those that lacked the revision. Now those whose statement
  shows the chunk go first, and small ones travel with their edit.

**Also found.** After a total outage each device held 11 connections instead of 5 for ten minutes, because it had told
its peers how deep it was searching while nothing answered. It now reports only ranks that are up, and says when it is back.

**Left.** Every device still tells every other once, in a message that grows with their number, so the bytes of one
edit grow with the cube of the devices.

## A wake should not write

The first 20,000-device run put 19,900 threads in `fsync`: every answer to a greeting made its statement's counter
durable first, five commits a wake, on a disk that did about 2,500 a second. A counter must never be reused, but it need
not be dense. They are now leased 256 at a time. A lease ends whenever the device's holdings change, so a disk rolled
back past anything that matters still meets a counter that it never had.

That left echoes of statements which the device no longer remembers. An echo used to carry a digest, looked up in a
list to find when we had issued it. It now carries our own timestamp, which takes the same nine bytes and needs no list.
