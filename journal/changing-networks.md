# A change of network, and waking from sleep

**Problem.** A save as the phone's address changed took 1.3 to 2.1 s to reach the laptop, and 3.4 at worst. A save on waking took 4.5 s.
Packet lists of `keystead-lab link fault` showed four waits, one after another:

1. The addresses were looked at every 3 s.
2. An app's `NetworkChanged` did not work out which address had gone, so dead connections stayed in use.
3. A connection that was doubted had 3 s to answer, and its redial then waited for a back-off and a turn, as if the server were at fault.
4. A device that had redialled asked nobody what it had missed.

**Roofline.** The phone is 150 ms away. An edit that leaves by a new connection needs 2.5 round trips, 0.375 s: TCP, TLS, and the way there.
By datagram to a mailbox it would need 0.075 s and a write. An edit that comes needs one read by datagram, 0.15 s.

## What was tried

Seconds: the median, and the worst. The machine was busy, and several runs went side by side. The trial's figures are an earlier study's, and were not measured again.

| | 0.7.0 | A first trial | Kept |
|---|---|---|---|
| The address changes; a save on the phone | 0.81 (1.56) | 0.52 (0.78), both ways | 0.40 (0.41) |
| A save on the laptop | 1.99 (3.23) | | 0.47 (0.50) |
| The app says so; a save on the phone | 1.64 (3.21) | 0.38 (0.61), both ways | 0.24 (0.39) |
| A save on the laptop | 0.94 (1.91) | | 0.19 (0.47) |
| A save on waking, the NAT having forgotten | 4.46 | 0.49 (0.52) | 0.39 (0.41) |
| A read on waking | 0.37 | 0.31 (1.44) | 0.17 (0.19) |
| The address changes on a lossy link; the phone's save, and the laptop's | | | 0.41 (0.65); 0.49 (0.56) |

- **The trial** listened to netlink, worked out what was lost, began a round, and gave up connections after a minute's sleep. All four are kept.
- **No back-off after a move.** The trial still waited for up to 250 ms, and a fourth connection for 2 s. The server has done nothing wrong, and one device's move is no crowd's.
- **The round begins once the lost connections are known to be down.** Begun at once, its greeting went into a dead connection. The greeting on the new one then counted as a repeat, which
  carries no edit, and the peer had to pull. That cost one round trip: 0.57 (0.77) s, against 0.40. A save on the laptop took 0.19 s in that order, and takes 0.48 now. Why was not traced.
- **A message that ends a second's silence prompts a look.** Timers stand still in a real sleep, and only Linux is listened to. So a save is prompt everywhere, and does not wait for the look.
- **After a move, a connection that may live has two round trips and 50 ms to answer,** and not 3 s. This is for browsers and Android, which hide their addresses, and for short sleeps.
  If the kernel says that the server's machine has the Ping, the usual wait applies, so a busy server keeps its connections. A browser cannot tell, and may redial needlessly as it comes to the front.
- **Not built: a deposit at once, for 0.1 s.** It would cost a check-in at three mailboxes for each such save, to gain 0.3 s.
- **Not built: the BSDs' routing socket and Windows' notices.** Nothing here can run them. There a device that only listens notices within 3 s, as before.

## Direct links

Once the relays came back at once, `TestAddressChanges` in `test/natlab` failed: no direct link came from the new address. A link is sought only while a peer differs, and the relay had carried the file before
the old link was known to be dead. The slow redial had hidden that. Now a link that fails within 5 s of a change is sought for 30 s, whatever the servers do. The test is unchanged. It failed in its one run before that, and passed in 15 after.
The new link took 1.6 s in one timed run, and 11.7 s in three, which is the one repeat of an offer. Why the first offer fails was not traced.

## Storms

Netlink speaks for every container that starts. So a change is a **move** only if it takes an address that a socket is using, or comes while no path works. Four moves are acted on at once, and then
one every 3 s, which was the old pace. Any other change only tests the connections, twice at once and then every 15 s. A change that is undone before its turn is never seen.
The two have separate allowances, so that a noisy bridge cannot delay a move.

In `TestFlappingCausesNoStorm`, 4,000 changes in ten minutes caused no dial of a live server when they were a bridge's, and 203 when they took the device's own address.

## Not measured

A real suspend: the process was stopped for 100 s. A real radio. macOS, Windows, Android and browsers, whose ways are tested only on a virtual clock.
