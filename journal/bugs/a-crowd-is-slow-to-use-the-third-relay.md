# In a crowd, devices that meet on the third relay can still miss the 30 seconds

State: fixed

**Found by** more seeds of [the fix that opens that relay](a-crowd-hides-the-third-relay.md).

**How it shows.** Devices return from an outage. Timers are a second late, the mailboxes answer late and store next to nothing, and both usual relays are silent. They open the further relays after 20 s, but in 12 runs of 960 an edit takes over 30 s. Two that were followed to the end took 31 and 33 s. Nothing is lost.

**Cause.** Three runs were read, and each spent its last ten seconds otherwise.

- A pull had just gone by a late mailbox. It was not repeated by the relay on which the peer then spoke.
- Pulls went by the two silent relays first. `Source.Cost` ranks a spare relay on which the peer has been heard below a usual one on which it has not.
- The author was first heard 10 s after the relays were due. Late mailboxes stretch the time for which greetings gather, which may be why.

| Tried | Late, of 960 |
|---|--:|
| As it is | 12 |
| A shorter wait for a pull by mailbox, once the peer has spoken by a relay | 12 |
| In a crowd, the relays after 15 s | 3 |

The last would put handshakes nearer to a storm's peak, and was not taken without a run of one.

**Fix.** Two changes, measured on the script with five devices and round trips of 300 ms.

| | Late, of 200 |
|---|--:|
| Before, with or without [the search](../paths-are-judged-by-delivery.md) | 19 |
| The relay on which a peer last spoke is asked before a usual one on which it has never been heard | 10 |
| And the further relays open after 14 s, if the usual ones have carried nothing at all | 0 |

**Cost.** A returning device in a crowd whose peers are all off opens those relays 6 s sooner. The simulator's starved crowd made the same dials and messages as before.

**Test.** The scenario `a-crowd-uses-the-third-relay-in-time`.
