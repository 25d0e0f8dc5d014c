# One list of where an edit may lie

## The problem

An author calls an edit left once enough mailboxes have it, and a reader must read enough of the same ones. In 0.8.0 eight functions said which mailboxes those are.
Each read the flags of `routes.place`, which mixed where an edit may lie with what is worth a connection. Model testers showed seven faults of that on the real programs:
a remover forgot anchors, emptied mailboxes and own servers; an author forgot an offer that had ended; and three rules about editions disagreed.
Most of the answer was also guessed from the present peers, so it vanished with a lost one.

## The choice

`Places.Sites` returns plain values: a secret, a list, the anchors that count in place of its six, and whether the site joins this device to a given peer. Lists, editions, eras of anchors and offers are all sites.
`Places.PastSites` returns the same for keys that are out. The verdict, the author's "left", a retirement, its heir, the sweep and the request for a new edition read only these.
`routes.place` keeps its economies, and `chooseSites` then adds whatever a sync counts and they have left out.

| Question | Rule |
|---|---|
| Which edition is a peer on, if this device never had the one that it states? | The last that both have had. That is one stored number for each peer |
| Where were keys that are now out? | In the sites that joined them to this device when they went, which are noted then; in any that has ended since; and in all that are in force |
| And if they were never this device's peer, or had long been silent, or this disk was put back? | In every site of the week before, too |
| And if a backup is older than the vault's servers? | Where the slots on the old ones say that it went |
| Which other sites are read? | Those that may have an edit that was never called left: own servers beside a list, the six beside anchors, a silent peer's old list. They fail no sync |
| A mailbox that has lost data? | It does not count, unless every mailbox of the site has been read |
| A `stale` peer? | It excuses only a site that the vault left over a week ago, or any that it has left once the owner has acknowledged the silence. Its edition is kept for as long as it states that |
| Bounds | Eight ended lists and eight ended offers. More that count are a doubt. Secrets are bounded with no doubt, since whatever was called left lies at home too |

## Options

| Option | Result |
|---|---|
| Mend each of the eight functions | A trial did so for the remover, and passed four of the scripts. It added two more flags and a ninth answer, and `sync` excused the lists that the remover's own count needed |
| For a skipped edition, take the latest kept one below it, as the tester suggested | Not built. An author on edition 2 that hears of edition 3 would write only to 2, while a reader that skipped 2 counts 1 and 3. `TestAnAuthorThatTrailsLeavesItsEditOnTheLastEditionInCommon` holds that case |
| Every site counts for a week after it ends, with no notes of departures | The first design, and the simplest. By reading, "the servers died, set new ones, and days later remove a phone" ends in a doubt on every device. It stays as the rule wherever nothing better is known |
| Apply that week to a device's own earlier keys and to a backup's writer | Built. Two existing tests then failed with needless doubts: a renewal, and a recovery, after old servers had gone. A store knows where it has been, unless it was put back |
| Count a lapsed offer like any ended one | Built. `TestALapsedOfferIsUsedOnlyUntilThereIsAnotherWord` failed, rightly: the server may be a thief's. No device calls an edit left there, so none needs to count it |
| Read each ended site under every secret of the week | Built. Each box that is read is remembered, and one seed of the simulator passed its bound with 64 kB of state. Ended sites are now read at home and at one place |
| Keep every edition for a week | Not built. A pool signs many a day, and each is read at every start |

A wrong guess: an offer that a peer may have skipped was first dropped as soon as the peer confirmed it. That is just when its edit is found there, and the test lost the edit.

## What it does not do

- No device can name an edition that it has never seen. Without anchors, it keeps a peer's last edition in common and the latest four. An author that is more than that from a reader's picture of it can be missed.
- `Depots` still reads the places. It only says how long a round waits for a mailbox that no verdict needs.

## Cost

`TestCosts` passes with its limits unchanged. `sync` now fails where it had succeeded without an edit: while a peer knows only an ended offer that is out of reach, and after a removal while a site that counts is down.
The stored state gains six optional keys, and no format on the wire changes.
