# Membership apart from history, and one address that never moves

These choices were made on paper, by walking twelve known traps before any code. The simulator's scenarios (`trap*`)
test the result; the alternatives were not built.

## Acts stand without their ancestors

**Problem.** Three things have to arrive before the history under them: a newcomer's admission (its sponsor may be
dead), a removal (the receiver may be 1,000 revisions behind, with the thief's among them), and the word to a removed
device (which must get no history at all). Checkpoints add a fourth: membership must outlive erased ancestors.

| Option | Why not |
|---|---|
| One special case each | four ways into the store, each to be got right |
| A second hash chain for membership | removals are concurrent too, so it needs its own frontier and sync |
| **Acts are revisions that take effect as soon as they are stored** | chosen |

A statement carries the count and a digest of the acts, so two devices notice a difference that frontiers hide.

**Wrong guess.** Cuts were first only tips, with an act "inside" if its sequence number was low enough once the chain
was erased. A thief can sign a new admission at an old sequence number, so after a checkpoint his puppet would have
been admitted. Cuts now list acts by hash.

**Wrong guess.** A page was first pinned only if its sender knew of an unpaired author in it. In a mutual removal each
survivor thinks a different author is still paired, so neither would pin and each would reject the other for ever. A
sender now signs whenever it passes on anyone else's revisions; the receiver verifies that only when it needs to.

## Two removals in one batch

A dormant tablet wakes and reads, in one check-in, the owner's removal of a stolen phone and that phone's removal of
everyone. "Removals first, and all apply" would let a thief empty any vault that has a tablet in a drawer. Any order of
arrival is legal, so the device picks a good one: first the removal that more of its known peers carry. A tie applies
both, which leaves the tablet alone but keeps new passwords from the thief.

## Home

**Problem.** A removal moves the vault to new addresses. The first design kept a mailbox at each earlier address while a peer
was unconfirmed or unheard. But a device restored to before a removal had confirmed it, and phones are nearly always
unheard, so in practice every address would stay open, one more per removal.

**Chosen.** The first address stays open, with one relay and one mailbox, and no other old one does. Every member knows
it, whatever it has forgotten. The cost is fixed at two connections. The price: a removed device can see that the
vault is active, and when.

The new address's secret is the *body* of the removal. Bodies travel only in envelopes sealed to members, and the
target is sent the header alone, so no separate sealing is needed.
