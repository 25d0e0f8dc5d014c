# Thousands of devices, come and gone

**Decision.** Only the acts grow with a vault's past, by about 7 kB for each device. A welcome gives the sponsor's word in place of proof, a key seals
the earlier ones, and a removal stands for its target's tips.

**Problem.** A welcome held every change of membership, so pairing stopped near 550 devices, and each `renew` counted as one. Four more things
grew with the past, three of them with its square: grants of all keys to each new device, the whole frontier as the parents of each device's first act,
a roster built again for each act, and a row in every statement.

`go test ./internal/replica -run Outlasts -turnover 2100 -v` gave:

| After 2,100 | Welcome | Statement of 3 devices | Anti-rollback state | Acts, for each device |
|---|---|---|---|---|
| renewals of one device | 12,049 B | 420 B | 1,235 B | 6,296 B |
| devices paired and removed by one | 27,113 B | 422 B | 1,239 B | 7,400 B |

The first three columns were the same, within 40 bytes, after 240. Each run took four to five minutes on a busy machine: one change of membership still
costs time in proportion to the acts, about 0.15 s at that size, averaged over the run.

## The chain of admissions

We meant to send only the sponsor's chain. But each renewal adds 1.5 kB to it, and no shortcut exists: only the paper key outlives every device, and it is in a drawer.
The newcomer already trusts its sponsor to name the vault, so it takes the members on its word too, until the acts have come. The trap is that admissions arrive
ahead of their removals. A device stolen years ago would look paired for a moment, and be sent the current address. So the newcomer heeds only those that the welcome names.

A young vault still gets all its acts in the welcome, so a newcomer whose sponsor vanishes can judge a dismissal.

Between members, a letter carries only the end of the chain. A device that sleeps through more than 48 KiB of it cannot read the new sender, who
cannot read its answers either, so nothing tells either how far to go back. It now asks for the rest [page by page](beyond-peers.md).

## Rows

"No row means the tips in its removal" fails for a writer that has never heard of the device. So a row is implied only by a removal that the
statement's other tips reach, and a digest confirms the result, because an acknowledgement must not be a guess. The latest removal's target keeps its row.
Otherwise the first statement after every removal would be unreadable to those that had yet to hear of it.

A removed device that wrote past its cut keeps its row for ever.

## A cut that was too short

A cut listed 448 acts. Removing a sponsor of more devices than that suspended the later ones after the fact, and held their edits. It now lists every admission that matters.

## What only real programs showed

A device that had slept through 20 renewals of its peer never caught up by mailbox. Each earlier identity had left a deposit, their repeated acts counted as a
stranger's wasted work, and the pause that follows skipped the one deposit that mattered. Only unknown acts count now.

After 75 renewals the box at the vault's first address was full for good, since a slot lasted as long as its box. A full box now drops a slot whose contents
have expired. That takes a new incarnation, or its receipts would convict it.
