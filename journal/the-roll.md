# The roll: the paper key signs the list of members

The rule is in [the protocol](../docs/spec/membership.md#the-roll). The code is `internal/membership/roll.go` and `draft.go`, and `internal/replica/roll.go` and `recover.go`.

## The problem

The paper key had three uses on the membership, and each guessed. A removal by it guessed which earlier removal had been the owner's, and repeated that one's cut. Two recoveries were ordered by their clocks.
After a recovery from a backup, one device guessed whose word to take for a later pairing, and no act told the others.

An earlier review by a model gave these 20 fixed bugs and 10 open rows, six of which helped a thief or answered wrongly. [A removed device read new passwords](bugs/S4-a-peer-lets-in-a-device-that-waits.md),
and [the stolen one of two recoveries won](bugs/W5-slow-clock-voids-the-later-recovery.md). We had argued that [no rule can tell the first remover](bugs/S2-a-first-remover-that-the-stolen-device-paired.md). That holds for devices. But whoever types the paper key knows which he holds.

## Options

These figures are from an earlier trial by a model, on an abstract model of 20,000 histories, and were not measured again. They count histories with a violation.

| Rule | A thief's late edit applies | A device that was put out is paired |
|---|---|---|
| **the roll** | **0** | **0** |
| of two, the one with the highest number wins | 1 | 1,462 |
| of two, the one with the latest clock wins | 0 | 1,465 |
| admissions that have not seen the roll count | 9 | 1,619 or more |
| a removal does not reach a folder's new keys | 0 | 1,361 |
| a recovered folder's forgotten removals do not count | 78 | 179 |
| the list overrides cuts that it has not seen | 250 | 0 |

Two recoveries from one backup have the same number, and the stolen one can have the higher. The fallback was to withdraw `recover --backup --keep-others`. It was not needed.

`TestRollsInRandomHistories` is that model, adapted to run the product's `Build` and `Draft` against a second statement of the rule. It has no checkpoints or keeps.
In 6,000 histories the two never differed, and one last roll always gave exactly the owner's list. The usual 400 tell the product from each wrong rule above, and from two more.

## Decisions

| Question | Choice | Why |
|---|---|---|
| A new kind of revision | No: an approval by the paper key | Earlier releases store it as an act and take no harm from it. It travels with admissions |
| A removal with more fields | No | A removal's body is the new address, and a roll is shown to removed devices |
| What it has seen | Hashes, those that decide something first | A thief can sign again under an old number, so numbers prove nothing |
| A device that it leaves out | Removed if it was paired, and otherwise as it was | In the model any member could approve it again. Here only the paper key brings it back |
| A renewal that crosses it | Needs `devices approve` | A thief's copy renews in the same way. Letting it pass for the listed device would be one more guess |
| Its cuts | What applies on the signer, with the removed device's late removals set aside where their target has another | Otherwise a thief who cuts a long retired device has its whole history held for good |
| `--trust-clock`, `TrustClock`, `ErrClock` | Accepted, and do nothing | A script that recovers must not fail for a flag that it was told to pass |
| The wait after an earlier release's recovery from a backup | Kept, in `oldrecovery.go`, until the vault has a roll | Without it an upgrade would let in the devices that wait, and those yet to turn up |

Setting late removals aside has a price. If the owner removes an honest remover without having seen its removal of a thief, and another has removed that thief with a larger cut, the larger stands.
That let a late edit apply in 6 of 6,000 histories. Those that were traced came from that, or from the same rule in a vault with no roll yet. The test now counts them apart.

## Wrong guesses

- **That the plain removal's links would prove the roll's cut.** A roll is stored from anyone, and may come alone. A peer that lacked the tip then held all of that device's edits, in 4 seeds of 20. The roll now has its own links.
- **That a roll could come with a folder that is paired again,** as the paper key's other acts do. It suspended the folder's own new keys. It now stays out of the hand-over.
- **That a suspended device would make itself known.** Once it had heard, it fell silent, so nobody could approve it. It may also be the only one that has a thief's removal, which is now taken from it.
- **That both sides would hear of two rolls.** The first to hear had no peer left, and the other never learnt, in 3 seeds of 20. It now replies to deposits.
- **That word of a removal need be left only once.** On the real programs a removed laptop missed the first roll, and its own then crossed that, in 4 runs of 4. Word is now left anew after a roll. Three scripts in the simulator did not show it.
- **That a removed device can admit nobody.** With an approval by a stolen member it could, for good. A reading found that, and the model now has it as a wrong rule.

## What it costs

- A thief's victim comes back only if the owner names it. On a device that heard the thief first, his late edits apply until the first remover has synced. Before, its removal was set aside there and used at once.
- Two `recover --keep-others` that cross put both devices out until a third. Before, they merged.
- After a recovery from a backup, a device that has since had some 30 new keys cannot show its whole chain, and is best paired again. That is by a reading.
- A roll is 53 kB in a vault of 450 past devices, which is [too large for a slot's head](bugs/H4-a-large-roll-does-not-bring-its-signer-back-by-mailbox.md).
- The old readers stay, for stored acts. The writers are gone: `internal/replica/overrule.go` and `turnedaway.go` at 22f47cc have them.
