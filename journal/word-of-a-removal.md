# Word of a removal

## The problem

Each removal moves the vault, and its word must reach devices that are still elsewhere, or cannot check its signer. Scripts showed a dozen ways in which it never did.
Most had one of two causes: everything rested on one mailbox at home, or a proof had to fit one letter.

## Where it goes

| Option | Result |
|---|---|
| Keep a peer's former place open, relays too, until it confirms | Ends the stranded daemon. But on a 64 kbit/s link `acts-cross-once` then missed its 25 s |
| **The same, mailboxes only** | Both pass. Every device has two relays at home in any case. It costs nothing once the peers have confirmed, or have been silent for a week |
| **The usual three mailboxes at home on standby** | A recovery from an old backup is heard in 30 s behind a liar, not in six hours. An idle device of a vault that has moved spends 165 kB an hour, not 153, with five relays and six mailboxes; 148, not 122, with four mailboxes; and 76, not 63, with two and three. That is one simulated run each. The budget is 180 |
| A place for each pair, always | Not built: up to 93 more connections at each wake |
| **A place for each pair, while home is full** | Ends the jam. Both sides see a full box in its receipt, so they need agree on nothing. A device that has renewed uses the keys that its peer knows |

No `sync` has to hear a former place or a pair's. Its verdict still rests on home and the present place.

## Long proofs

A page of admissions has its signers' removals, and those hold addresses. So pages went only to devices that had shown that they were paired, which a removed device cannot, nor either of two strangers with long chains.

| Option | Result |
|---|---|
| More room in a dismissal | Tried earlier: 18 renewals in place of 9 |
| Admissions without the removals | Not built: the reader would take each removed sponsor for a peer |
| **Removals without their bodies** | Chosen. Dismissals already carry those, and a peer supplies the bodies later. 0.6.0 would drop them, so a request says that its sender takes them |

I expected one paged transfer to end four faults. It ended two. A large roll needed only that somebody fetch a removed device's reply, and a distant newcomer needed a longer welcome, since no device that it can reach has its chain.
In the first build a removed device's credentials overwrote its request for the second page, so a page that is read again is now asked past again.
