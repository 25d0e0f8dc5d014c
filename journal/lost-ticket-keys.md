# Lost ticket keys

**Decision.**

1. A device sends no further try with a ticket that a mailbox has refused.
2. If nobody waits for the new ticket, the dial says so. A server serves such dials after all others, but for one turn in eight, and closes them while they queue. The device tries again in 16 to 26 s.
3. While they queue, the refusal says **crowded**, and the device waits as long without a dial.
4. An edit and a `sync` never wait. A reader presses for two mailboxes, one at a time.
5. The connection ends with its ticket and its answers. An idle device's one read then goes by datagram, and brings the lease.
6. A reader that is behind with refusals does not hold handshakes to their slow pace.

**The mailbox no longer collapses, and owners come first. The target of 30 s is missed: recovery takes about four minutes, which is up to twice its floor.**

**Problem.** A mailbox that restarted without `tickets.key` [never recovered](what-a-mailbox-sheds.md#failures-at-the-peak). It sent 64 datagrams for each handshake that it finished.

## The floor

At load 1 each core has 295,000 leases, and each needs a handshake. These costs are from the run of 120 s below, on a machine whose other cores were busy.

| For one lease | µs |
|---|--:|
| TLS: two X25519 multiplications 140, a signature 40, the rest 80 | 260 |
| Its connection's system calls, about | 160 |
| A reset, a refusal and one read, about | 60 |

That is **140 s of the core**, and the multiplications alone are 41 s. So no order of work meets 30 s. Only a ticket without a handshake would: a key derived from the server's own gives up forward secrecy, and a handshake of our own is ruled out.

## Runs

`keystead-lab storm --cores 1 --slower 4 --load 1 --no-udp 0.02 --fault lost-tickets` has 74,000 leases on about 0.28 of a core. Each row adds to the last, and is one run.
The load average was 40 to 190, and a handshake's TLS took from 240 to 350 µs. So compare counts and shares, and read seconds as examples. The first three rows had a store four times too large, whose warming took 1.5 s of the processor.

| | Run, s | To current: median; p99 | Behind at the end, of 2,771 | Unstored, of 286 | Handshakes | TLS's share |
|---|--:|---|--:|--:|--:|--:|
| Before | 80 | 31; over 80 | 660 | 153 | 8,800 | |
| 1, 2 and 5, and two pressing dials at once | 90 | 15; over 90 | 602 | 166 | 11,000 | 17% |
| 6, and P-256 | 100 | 11; over 100 | 480 | 132 | 13,100 | 16% |
| The same, on a store of the right size | 40 | 3.1; 38 | 83 | 52 | 7,500 | |
| One pressing dial at a time; no wait over 2 s in the server's line; a refusal counts after a failed dial | 60 | 1.7; 15 | 2 | 3 | 14,000 | 20% |
| 3, and X25519 again | 130 | 5.4; 129 | 51 | 23 | 27,100 | 28% |
| **A path that is down presses too;** [thrift](idle-devices-in-a-crowd.md) | 120 | **2.6; 26**, worst 45 | 0 | 0 | 38,700 | 33% |
| The same on later code and a busier machine, to the end | 270 | 6.5; 45, worst 67 | 0 | 0 | 76,200 | |

In the last, all 74,100 leases but 0.2% were back after about 255 s, for 1.03 handshakes each, and the core had time to spare. That part of a core has a floor of about 130 s at the costs above.
Connections peaked at 6,300 in those two.

**What 3 gains.** Turning a dial away costs about 30 µs, and a refusal 14. Before it, dials that were turned away took 35% of the core, and refusals 10%. After it they took 4% and 19%.
The other changes were not measured apart. Tests hold their counts: an idle device costs one refusal, one handshake and one read, where it cost repeats, two reads, a ping and ten seconds of a connection.

## What failed

- **P-256 for these dials.** In a benchmark its exchange is 28% cheaper. In the mailbox it took 97 µs against 108, and it has 66 bytes more.
- **A reader's path went down, and it stopped pressing.** A ping then stood where its read had been, and waited with the idle. That left 51 behind in the sixth row.
- **Dials timed out in the server's line,** when owners took seven turns in eight. Each such device took the mailbox for dead, and its pings were repeated as if nothing had answered.
- **A gateway could have forged "crowded" for ever.** It sees each try. So that word counts only where it comes directly, and devices without UDP are put off by the dearer dial. The runs above have none of those.

**Not built.** A longer wait, or [a turn that the server books](../lab/trials/turns-for-new-tickets.patch), would save most of the 23%. But a device must be back within 30 s of the crowd's end. Withholding resets would save more at first, but silence leads to dials that cannot wait.

## The price

- The wire has a new name in the ClientHello, and a new type of datagram. A server of 0.8.0 ignores the name. A device of 0.8.0 takes "crowded" for silence, and dials as it does then.
- An idle device that is put off hears nothing from that mailbox, and still counts it as up. It heard nothing before either.
- Whoever can close a device's connections after a refusal holds it off for six dials, about two minutes, before it calls for a stand-in.

**A wrong guess.** [An earlier trial](less-for-each-return.md) of hanging up early gained nothing, and we took the connections for the cause. They were a result: the core went to refusals and to closing dials.
