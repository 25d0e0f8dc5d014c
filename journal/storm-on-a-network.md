# The whole storm on a real network

**Questions,** written before the machines were borrowed. One machine of 32 cores holds three fortieths of the [sudden storm](light-devices.md), over loopback, so it cannot answer them.

1. The one whole storm, [on earlier code](fleet-runs.md), collapsed in the layer of packets and connection tracking. Does that layer now carry 600,000 devices that return within 10 s,
   with round trips of 40 to 150 ms, 0.5% loss and an MTU of 1,500, while a third of the mailboxes really lose power?
2. The mailbox's log for small parts, its batched receipts and the device's tail have met only simulated power cuts. Do 20,000 real devices and 150 servers keep every promise through real ones, and through a partition?

**Plan.** The three fortieths run first, on ten machines, to size the rest. Then each question gets one run, on the fewest machines that this sizing allows.

**A third question,** written after those runs. The whole storm overloaded its mailboxes, and the three fortieths vary too much with their machines to judge [the cure](overloaded-mailboxes.md).
Does the whole storm now meet its target, and is every forgery that arrives logged? One more run, laid out as the first.

## Answers

**The packet layer carries the storm, but the mailboxes do not, so its target is missed.** The 20,000 real devices kept every promise.

All runs used virtual machines whose packets pass through a tunnel, which takes most of a core under this load. Their speeds differ by up to a factor of two.
The whole runs had three sites, 40 ms across and 80 to 150 ms apart, with 0.5% loss each way. Each row is one run.

### 600,000 return within ten seconds

`fleet-sudden-storm-whole` ran on 255 machines of four cores: 50 for the relays, one for each mailbox, and 165 for 6,250 real and 595,000 light devices. We took out the workload's own kill.
Thirteen mailboxes' machines were cut off 2 to 6 s into the return, lost power, and came back as the run settled.

| | `5a313511` | `1ae37928`, with [four changes](overloaded-mailboxes.md) | Target |
|---|---|---|---|
| Real devices, from return to current: p50; p99; maximum | 0.58; 12.9; 35 s | 0.48; **9.8; 37 s** | p99 5 s; 30 s |
| Light devices | 0.36; 12.9; 40 s | 0.29; 3.1; 42 s | |
| Light devices still behind after 40 s | 1,690 | 450 | |
| Dials for each light device | 14.8 | 10.6 | |
| A living mailbox's datagrams a second, median: read; dropped | 10,800; 17,100 | 14,500; 8,800 | |
| Cores that the host took from its machine, median | 0.34 | 0.24 | |
| Real devices' edits undelivered; wrong answers from honest servers | 0; 0 | 0; 0 | |

- **Connection tracking held no entry,** since the machines have no firewall rule. So these runs do not test a host that tracks connections. The median mailbox's interface dropped nothing, and the worst about 2,000 packets.
  The drops were in the mailbox's own socket, and mailboxes reached their limit of 18,880 connections in both runs.
- **The first run had one violation of `authentic`:** 851 forgeries logged, where the check wanted 959. That check [also counted forgeries that never arrived](which-forgeries-arrive.md), and its replacement found a real gap in the log.
  We cannot say which of the two this was. The second run had both mended, and no such violation.
- **The second run's record lacks three machines,** two of relays and one of devices. All three shares had exited 0, but we gave the machines back before we saw that their copy had failed. `merge` rightly counts three `no_crash`, and nothing else.
- Real devices gained much less than light ones, and we did not trace why. Their vaults may be those whose first mailboxes all died or lied.
- The two runs had different machines, so part of the gain may be the host's.
- All these devices stay connected, as a daemon does. A crowd that runs `sync` dials sooner, and was not run.

### 20,000 real devices and 150 servers

`many-machines` ran at `5a313511` on 66 machines, with full-size vaults and fsync, and every relay down for ten minutes. Four device machines and three mailbox machines lost power, two machines were paused for 20 s,
and seven were cut off for 70 s. **It had no violation, and delivered all 15,569 edits.**

| | p50 | p99 | Maximum |
|---|---|---|---|
| An edit to an online peer, before the outage | 84 ms | 160 ms | 5.1 s |
| With no relay | 84 ms | 476 ms | 5.1 s |
| A wake | 147 ms | 1.06 s | 18.6 s |
| From a path's return until current | 1.3 s | 6.1 s | 7.5 s |

## Wrong guesses

- **That a share on loopback shows the event.** It gave 3.9 s. Over a network the same three fortieths gave 9.4, 2.3 and 1.8 s on three sets of machines, before any change. A mailbox is so near its limit that the machine decides.
- That one address has ports enough. In a share each light device uses a mailbox twice, and two rehearsals ran out of ports.
- That a start time can be chosen by hand. One had passed before its command ran, and the machines stood idle for some minutes.

**What to try next.** Keep connections for devices that lack UDP, by closing idle ones of those that hold tickets. Trace the real devices' tail. Until then, this event needs more than two cores for each mailbox, or more mailboxes.
