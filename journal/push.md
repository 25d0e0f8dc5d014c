# How does an edit reach a sleeping phone?

**Decision.** The author posts the sealed edit, or a hint, to the phone's Web Push subscription. The subscription is an act in the
history. The sender only watches the replica, and the woken phone acknowledges by an ordinary round of sync.
[docs/operate/push.md](../docs/operate/push.md) has the rules.

## The problem
A phone holds no socket, so it got an edit at its next poll, hours later. Most devices are phones, so that was the real p99.

## How a subscription travels
None but the last was built.

| Option | Why not |
|---|---|
| In every statement | about 250 bytes more in each, on every path, for something that changes a few times a year |
| In statements or letters until each peer has echoed it | needs its own rules for newcomers, restored peers and statements that are passed on, and the scheduler must know that a change is news |
| In a record | a locked device could neither write nor read it, and both ends are usually locked |
| **An act, signed by the link key** | it is kept for ever. But it reaches newcomers, restored devices and absent ones by rules that are already tested |

A program's version went the other way, into each letter: it changes with every upgrade, and nothing is lost if it is late.

## Who sends
A mailbox could push for the author, and would then learn an endpoint that names the phone for years, and need to make requests
to the whole internet. The author already knows who has not acknowledged. The price: an edit whose author cannot reach the push
service wakes nobody, even if another device has it.

## What a push carries
A hint alone costs the phone TCP, TLS and a request before it has anything: three round trips, or 450 ms at 150 ms. With the edit inside, it
is on disk before the phone dials. Only edits go inside, because a push overtakes the mailboxes, where the owner's removal of a thief waits.

The woken phone dials all its servers just to acknowledge. One message to one server would be cheaper, but would be a second way to
sync, and the phone would not learn of other authors' edits or of a lying mailbox.

## Waiting
The first plan waited for an acknowledgement before every push. That adds 300 ms for a phone that has slept for hours, so only a peer that
spoke in the last five minutes gets the wait. The benchmark edits every few seconds, so all its figures include it.

A fixed gap between pushes either delays a second edit or lets an import cost dozens. A gap that doubles while edits keep coming gives
4 pushes for 300 edits in 3 s, and no wait at one edit a second. A process that is ending cannot wait, so it skips the gap, and only the
ration bounds a script of separate commands. That is why the ration is kept in a file.

Keeping refusals in that file was first wrong: the owner allowed a private server, and the stored hour of silence still held. A ration is now
named by the subscription and by whether its server is allowed.

## Encryption
The phone must decrypt too, and one record of RFC 8291 is three HKDFs and one AES-GCM, so it is composed from the standard library. It gives the RFC's
example byte for byte, and npm's `http_ece` 1.2.1 agrees in both directions. ntfy 2.21.0 answers 200 where the RFC says 201, so any 2xx counts.

## Figures
`keystead-lab bench push`, with a load average of 60 to 85 on 32 cores. Times are p50 / p99, in milliseconds.

| Round trip | Edits | On a phone's disk | Shown as synced | Phone awake | Its kB, p50 |
|---|---|---|---|---|---|
| 40 | 10 | 462 / 536 | 590 / 605 | 255 / 1,294 | 39 |
| 40 | 50 | 468 / 619 | 592 / 830 | 256 / 3,378 | 42 |
| 150 | 10 | 784 / 854 | 1,241 / 1,259 | 933 / 1,062 | 32 |
| 150 | 50 | 800 / 906 | 1,254 / 1,319 | 841 / 1,073 | 41 |

The target of 1 s on disk is met. The bytes are six times those of an empty wake alone, and a few wakes last seconds. Neither has been traced.
The guess is that four phones which wake together greet each other, and that a round waits for one that has just left.

## Every wait of a sender

While it is online, a device pushes to each subscribed peer that has not acknowledged its latest edit, change of membership or
server list, or lacks an attachment that it added. A peer that has spoken in the last five minutes first gets 300 ms to answer.
A device that stays online also pushes another's edit, in case its author cannot: after 15 s, and 5 s more for each device with a lower ID.

| Rule | |
|---|---|
| Bursts | The next push waits 0.5 s. That doubles, up to 30 s, while edits keep coming. `Sync` and `Close` do not wait |
| Ration | 30 pushes to a subscription, and one more each minute |
| Accepted (2xx), never acknowledged | Pushed again after 30 s, and 10 minutes after that |
| The same, while the peer asks for attachments | Pushed again eight times over 20 minutes, at first every 30 s |
| 408, 429, 5xx or no answer | Tried again after 1 s, doubling up to an hour, and no sooner than `Retry-After`, up to a day |
| 413 | From then on, bodies are 400 bytes and hold only a hint |
| 404 or 410 | Nothing for a day, or until the peer subscribes again |
| Any other answer, or an address that is not allowed | Nothing for an hour |

These waits outlast the process, in a file beside the second copy of the head. If an edit is local-only, `Sync` waits up to 3 s
for a peer that it has just woken.

## How the figures were taken

One device edits, and four phones are woken together, each in a new process. The vault has 3,000 records, two relays and three
mailboxes. Times are p50 / p99 of 50 edits, on a busy 32-core AMD EPYC virtual machine with delays added on loopback. The push service
is a stand-in that takes half a round trip to deliver. A real one, the radio and the phone's own speed add to this.

The push itself is 2.9 kB more. The times until an edit is on disk and synced include the 300 ms for which an author waits for a phone that has spoken lately.
A scheduled wake with nothing new and no peer online costs 7 kB (`bench wake --alone --for 1s`). No wake hashes a passphrase or
decrypts a record. These figures are of 0.5.0 or earlier.
