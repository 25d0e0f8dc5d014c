# Reaching devices that are not peers

**Decision.** Whoever is no peer gets a reply: one envelope in a mailbox, under an ID that follows from its link key. Dismissals, pages of admissions and
letters between copies all travel so. The first address is visited every six hours. A live slot is never evicted.

**Problem.** The security page listed six faults among its missing features. Five got a scenario that failed first. The sixth, at the end, still holds.

## A suspended device

Word waited only for devices that the remover knew. A dismissal that every past member could open would reach a newcomer at its first read, but would tell old thieves of
each later removal without their asking. So a paired device answers the newcomer's deposit, which takes one wake of each.

We first named a reply by the reader's slot, so that nothing had to be stored. That cost a second request for each unreadable head, also at every ordinary pairing.
By link key, one request serves both, for a list of eight keys in each box's memory.

## A long chain of admissions

| Option | Verdict |
|---|---|
| A larger letter | moves the limit from about 30 to about 450 |
| Hold pages in memory until they prove the sender | changes no rule, but needs megabytes for a stranger, and loses all at the end of a short wake |
| **Store what counts from each page, and ask for the next** | chosen. An act that counts could have come from its own signer, so the page's sender gains nothing |

Each admission comes with its signer's removal, or the sleeper would take every old identity for a peer. The scenarios have 70 renewals; longer chains were not run.
The pause after a stranger's failed letter at first swallowed the page that answered it, so pages have their own.

This found a fault that needs only one renewal. On relays alone, a sleeper greeted an identity that had gone, and its successor had stopped calling. They met
at the next beacon. A device now greets an absent peer that has never heard of it as soon as it overhears that peer.

## Copies

A peer that stands for the copy would reuse the whole exchange, and would then have to be left out of every promise about peers. A small exchange of its own cannot make anything synced.
It runs only while no peer is here.

| What went wrong | Now |
|---|---|
| With a peer away, two copies replaced each other's deposit for ever: 4,083 to 5,671 messages in an idle hour, before this change too | a change of lane reconnects at once; under 60 |
| Each took the other's packets as a reason to open again | only the first of a run of signs counts |
| A third copy missed what two had settled | whoever gained opens once more |
| Two copies signed one counter in one millisecond, and each took the other's letter for its own | a revision of its own that a device lacks is proof too |

150 generated scripts with two or three copies, purges, crashes and no peer online pass. Copies that are never online together notice each other only when one's counter is
ahead in a mailbox, so two that sync in strict turns stay unaware.

## A recovery, and the first address

Keeping three mailboxes open at home would add two connections to every vault that has had a removal. Leaving word at the previous place fails for a backup that is
older than that place. A visit every six hours covers both, and costs a phone two more connections on such a wake.

Evicting the oldest slot of a full box would remove its limit, and would let a removed device evict the deposit that tells a sleeper of the removal. Overflow boxes
only move the bound, since that device can fill them too. So only expired slots give way.

## Left as it was

Two devices that an unlocked thief has each given over 256 branches still cannot merge. Any bound on an author's tips fails so, since each device can be filled to the
bound, and a device cannot tell a thief who passes on branches from an honest peer who does. Removing it needs statements that name tips by a digest.
