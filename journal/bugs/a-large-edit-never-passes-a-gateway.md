# A large edit never passes a gateway, and holds up later ones

State: open

**Found by** a model tester, on the real programs of 0.8.0, in 15 trials of 15.

**How it shows.** Two devices have no UDP. A firewall lets each connect to one relay, not the same, and to no mailbox. Small edits cross by datagram, through those relays. An import does not, and a later password waits behind it. Both devices say so, and nothing is lost.

**Cause.** Ranges and uploads need a connection to the mailbox. [The search for a path](../paths-are-judged-by-delivery.md) does not help, since no path carries them.

**Considered.** Nothing was built.

| Option | What it needs |
|---|---|
| A tunnel through the relay, once a dial has failed | Only a relay with a WebSocket address makes tunnels, so it would mend some pools. For the rest, relays must change |
| Ranges by datagram | A change to mailboxes, and congestion control |
| Parts small enough for a check-in by datagram | No change to servers, but a second way to cut and read a backlog, at 4 kB for each round trip |

**What to do.** Let either device reach the other's relay, or both a mailbox. A bundle works too.

**Test.** `TestALargeEditPassesAGateway`, expected to fail.
