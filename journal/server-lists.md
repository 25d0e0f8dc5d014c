# Server lists that vaults follow

**Decision.** The owner pins a publisher once. Later editions stay out of the history: one device of a vault fetches each over HTTPS, and the
others ask it for the edition as they would for a chunk. [docs/operate/server-lists.md](../docs/operate/server-lists.md) has the rules.

## The problem

A list reached a vault only when a person ran `servers set` on an unlocked device, and every edition was an act that was kept for ever.
Community servers come and go daily, and most devices are locked or asleep.

## Options

The figures are arithmetic, for 2 million vaults of five devices, a list of 340 servers (about 40 kB, or 15 kB compressed), one new edition a
day and two looks a day. We did not load a publisher.

| Option | At the publisher | Why not |
|---|---|---|
| An act for each edition | 46 requests a second, 30 GB a day | 15 MB a year in every vault, and it needs an unlocked device |
| Every device fetches | 230 a second, 150 GB a day | the publisher learns every device's address, and can give a vault's devices different editions that they never compare |
| **One fetches and passes it on** | 46 a second, 30 GB a day | chosen; relays and mailboxes carry the other copies |

## Details that took thought

- **Who fetches** is the lowest ID among those lately heard. A "last checked" time in statements would be more exact, but would change every statement twice a day.
  A device that withholds editions, or cannot reach the publisher, delays the others by four refresh times at most.
- **An edition's ID is a hash of its serial,** not of its bytes. A statement then needs nine bytes and not forty, and the signature proves the bytes anyway.
- **A succession outranks a serial.** Otherwise someone who had stolen the old key could sign the highest serial, and block its replacement.
- **Earlier editions are kept whole,** compressed, while a peer is on them. Keeping only that peer's servers is smaller, but a removal moves the vault to other ranks.

## How a vault follows

The owner's `servers set` pins a publisher, an address and one edition in the vault's history. Later editions stay out of the history.

- **One device asks.** Of the devices that have heard from each other within the refresh time, it is the one with the lowest ID. So the
  publisher gets about one request for each vault and refresh time, and most are answered with "not modified". Any other device asks
  if it reaches neither a peer nor a mailbox, or has not asked for four refresh times.
- **It passes the edition on.** Statements carry the edition's serial. A peer that sees one which it has not had asks for it like a chunk, and checks it as if it had
  fetched it. A newcomer gets the edition in its welcome, and a backup holds it.
- **Nobody is left behind.** While a peer is on an earlier edition, the others also keep using the vault's servers of that edition, for up to 30 days.
  If the owner sets another list meanwhile, the last edition of the old one stays in use until that peer has moved.

An edition is taken only if it has a server in service, and either is signed by the same key with a higher serial, or carries a **succession**: signatures
that lead from that key to its own. The succession must keep the key of the edition that the owner set. A key that has been replaced signs nothing that a vault will take after that.

The publisher is trusted only to keep devices connected. One that is unreachable, stale or false can cost time, and sees the address of
the device that asks. It cannot read or change the vault. The owner can always leave it with `keystead servers set FILE --yes`.

`list probe --retire` marks the servers that fail, unless most of those in service do.
