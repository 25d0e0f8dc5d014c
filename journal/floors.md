# Costs that stay above their targets

**Overturned.** These costs were no floors. [Counting a return's work](crowd.md) showed that much of it could go, and [datagrams](datagrams.md) removed the handshakes that we had taken as given. A flat profile had misled us.

**Decision.** An empty wake and a joint return cost more bytes than their targets, and a return more processor time. Each is near the floor of a design
that listens on five servers and signs what it says, and we keep that design. An edit on loopback stays about half a millisecond slower than in version 1, half of that for the store's checks.

## Bytes

IP bytes of all devices in the simulator, by kind of message. A relayed message counts on every leg.

| kB | An empty wake, four peers online | Six return with 12 edits |
|---|---|---|
| Five connections for each device | 6.7 | 41 |
| Three mailbox reads for each | 2.0 | 12 |
| The greeting on one relay | 3.0 | 26 |
| Each edit, once up and five times down | | 58 |
| One answer from each peer | 1.3 | 29 |
| **Floor** | **13.0** | **166** |
| The greeting on the second relay | 3.1 | 26 |
| Words, pulls and second answers, less greetings that came too early | | 7 to 27 |
| Measured, in eight seeds | 16.1 | 199 to 219 |
| Target | 12 | 150 |

| Design | Empty wake | Six return | Verdict |
|---|---|---|---|
| Greet on the first relay only | 13.0 | 175 to 206 | built, and reverted. It meets neither target, and a wake would wait for a timeout whenever that relay lies or a peer is on the other |
| No word after answers that went to everyone | | 11 less | not built: the word also tells a holder that its acknowledgement came |
| Greet with a token in place of a signed statement | about 12, by arithmetic | | not built: the checks for rollbacks and copies rest on echoes of signed statements, and would need a new argument |
| Read one mailbox | about 12, by arithmetic | | not built: one liar could then hide an edit |

[Earlier designs](exchange.md#what-was-tried) for the return took 330 and 682 kB, and [the handshake](wake-bytes.md) has been cut as far as TLS allows.

## Processor time for a return

The target is half of version 1's 36 ms. `perf` over [the 30 s after a return](figures-on-real-links.md#the-return), with devices and servers together, found no large part to remove.

| Share | Of what |
|---|---|
| 23% | system calls, some of them within the rows below |
| 13% | making and checking Keystead's signatures |
| 12% | TLS handshakes |
| 15% | the scheduler's passes, with the signing and encoding that they do |
| 9% | Go's own scheduler |
| 7% | the store, two thirds of it checks for replaced files |
| 3% | the lab's reading of each device's status |

Without the scheduler and the store altogether, 30 ms would become 23, and the target is 18. So it needs fewer connections, which the fifth promise rules out.

## An edit on loopback

Profiles had spread the blame thinly, so we recorded the time of each step of 600 edits. These are medians in µs, from the second of three paired runs on an idle machine, after the first four changes below.

| Step | Version 1 | Version 2 |
|---|---|---|
| Author: make and sign the edit | 210 | 235 |
| Sign a statement, seal, encode the state | 193 | 254 |
| Check the files (version 2), and encode the commit | 19 | 93 |
| Write and flush | 469 | 486 |
| Check again | | 55 |
| Through the relay | 553 | 586 |
| Receiver: open, verify and merge | 365 | 431 |
| Sign the acknowledgement, encode the state | 182 | 227 |
| Check the files (version 2), and encode the commit | 56 | 91 |
| Write and flush | 530 | 583 |
| Check again | | 85 |
| Tell the app, which reads the record | 303 | 225 |
| In all | 2,880 | 3,351 |

The four checks are half of the difference. They are the floor, at about 8%: the first keeps a save out of another program's file, and the second makes its report true.
Most of the slowest hundredth had one step that took 1 to 3 ms longer, in both versions. Garbage collection is the likely cause: a device allocates about 70 kB for an edit, on a heap of 5 MB.

| Change | Verdict |
|---|---|
| `Get` looks at one record's edits, where it walked the device's whole chain | kept: that was 0.08 ms, and grew with the history |
| The second relay's copy is known by its hash, and not opened | kept: it held the lock just when the app wanted it |
| An expanded statement is not decoded again | kept |
| A check reads the tail once, without access times, and asks for the size once | kept: about 0.07 ms became 0.06 |
| The author yields its thread to the connections' writers | reverted: 0.05 ms, but under load it would wait its turn with the vault locked |
| The second copy of the head is written outside the lock | reverted: 0.02 ms |
| Check during the flush, not after it | not built: a file replaced during a slow flush would go unnoticed |
| Acknowledge after the app has read | not built: about 0.15 ms sooner to read, but later to be synced, and one more check |

We expected the first four to close the gap, since the profiles had named them. They took off 0.1 to 0.2 ms. Much of the rest is not in any one function:
each step starts on a processor that has been idle, and runs more code than it did.
