# Scouting a path before trying it

**Problem.** 3 MB took 1.2 to 1.6 times the line's time to leave a phone at 1 Mbit/s. The packet list of `keystead-lab link files` showed why. The reader tried each of five paths in turn, so that a dripping
liar would lose the transfer, but all five begin with the phone's one uplink. Each trial drained the window first, and began a TCP's start again, which overshot the modem's buffer.
A trial of a leased mailbox left the link idle for 2 s, since the first request there only has the peer dial.

**Roofline.** The line needs 24.9 s with TCP's headers. Before that the reader must hear of the file and ask for it, 0.6 s. Framing adds 0.3 s, and BBR stops for about 0.3 s in every ten.
That makes 26.5 s. Git took 27.4 s in one run.

## What was tried

Seconds, for three seeds. Lossy is 2% loss and 60 ms of jitter each way. Reno is that with a TCP that slows at each loss. The machine was busy, and the runs went side by side.

| | Clean | Lossy | Reno |
|---|---|---|---|
| 0.7.0 | 31.5, 35.6, 35.6 | 36.3, 37.2, 39.4 | 46.6, 49.8, 55.1 |
| Stay while it gives 32 KiB a second (an earlier study's, against its own 29.2, 34.4 and 48; not measured again) | 26.8 | 29.6 | 56 |
| Scouts, the first version | 27.2, 27.2, 27.3 | 28.4, 28.7, 29.6 | 43.3, 46.1, 46.6 |
| **Scouts, as kept** | 27.0, 27.1, 27.2 | 28.8, 29.1, 31.3 | 46.6, 49.1, 55.4 |

Reno varies much. Over nine seeds its median was 53.1 s in 0.7.0 (42.7 to 58.5), and is 46.9 (41.1 to 55.4).

A **scout** is one range of 12 KiB, asked for by another path while the transfer goes on. It fits TCP's first window, so its time less the round trip gives that path's speed, as far as the shared links allow.
Only a path that proves half as quick again gets a trial. Each is scouted once, and again if the transfer slows by a third. The bytes are wasted: 0.4% of this file for each scout.

Against liars, on a virtual clock: 3 MB at 8 Mbit/s, where the first one or two servers to carry any of it give 40 KiB a second. Staying would take 73 s.

| | One liar | Two |
|---|---|---|
| 0.7.0's trials | 7.1 | 25.3 |
| Scouts on connected paths, and a plain trial after a while | 7.4 | **75.6** |
| Leased paths are then scouted too, twice each | 7.4 | 31.5 |
| And a path that lost to a slow source gets no trial against a quick one (kept) | 7.4 | 15.8 |

- The first version never escaped two liars. Its trials of leased mailboxes came so rarely that each found the connection closed again. My first test had missed that, since its slow relay was never the one chosen.
- The second found the honest mailbox after 12 s, and then tried a liar again with the mailbox's large window, which took that 15 s to drain.
- **Rejected: judging by the delay on another path.** A full link should delay that too, but BBR keeps its queue in the sender's socket. This was reasoned, and not measured.
- **Rejected: several sources at once.** It would do best under Reno, but [delays a password](bulk-sources.md).

## The price, and what is left

A scout misjudges a far path, and would cost a dial on a leased one. So those wait for a second for each 4 KiB/s that the transfer gives, up to 30 s, and a plain trial follows if no scout has won.
A liar thus keeps a file only for about as long as it is generous.

The target was 1.06 times the line's time, and 1.12 when lossy. Both are missed: the medians are 1.09 and 1.17.
Scouts are for chunks from one peer, at 24 to 256 KiB a second. A download that a mailbox also offers still has plain trials, and 2 MB take 21.3 s as before, for the line's 16.6.
