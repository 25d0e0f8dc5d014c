# One envelope, no handshake

**Problem.** The same bytes must serve a relay's broadcast, a mailbox slot read days later, and a file. The reader must
know that a *currently paired* device sent them, while locked, in one trip.

| Option | Cost for five devices | Why not |
|---|---|---|
| A group key | 40 B | any member can write as any other, and a removal races the rekeying |
| A group key and a signature | 104 B, and a signature check per envelope | the same race; garbage from a removed device costs a check |
| One copy per reader | four times the bytes | a mailbox would hold each edit four times |
| **A fresh key, wrapped per reader under a pairwise key, bound to the body's hash** | 282 B, no public-key work after the first | chosen |

The sizes are computed from the layouts; only the last was built. Leaving out a removed device is just leaving out
its stanza, so there is no epoch to agree on.

**Wrong guess.** With stanzas alone, a flipped bit looks the same as "addressed to someone else", which is normal on a
shared channel and must not be logged. Tampering would have gone unlogged. The sender field, which every member can
open, now binds all the rest.

## Pokes

A lying server drops messages and later stops, without closing a socket. The only cure is to ask again, and the promise
is 30 seconds. A statement costs about 560 B per peer and path; asked every 10 s for a phone that is merely asleep,
that is 400 kB an hour on two relays. Asking the relay who is present is no good, since it is the suspect. A poke is
17 B, names the lagging peer, and makes *it* send the statement if it is there. Even so it cannot go on for ever inside
20 kB an hour, so it slows after 20 minutes. That is a stated limit of the fifth promise.

## Deposits without bookkeeping

A slot could hold one blob, rewritten on each edit: with a dead tablet, every edit would upload the whole backlog three
times. Or it could hold one part per revision: the manifest then grows without bound. Parts are instead blocks of 256,
64, 16, 4 and 1 log positions, named by their contents. The device recomputes the list at each check-in and the mailbox
says which it lacks, so a crash, an expiry and a wiped mailbox are all the same case.
