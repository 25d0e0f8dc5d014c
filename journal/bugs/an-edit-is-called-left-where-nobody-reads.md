# `sync` called an edit left where nobody would read it

State: fixed

**Found by** [the simulator's check of left edits](../checking-left-edits.md). The second and third parts were found by reading, and shown there. None was tried on the real programs.

## Keys that descend from a removed device

**How it showed** (seed 1326). A device is removed and swept, and has not heard of that. A copy of its folder takes new keys, or it pairs a newcomer. The new keys call an edit left, and the others' `sync` succeeds without it.

**Cause.** Word of a removal is addressed to the removed keys, and a sweep reads each slot once.

| Option | Verdict |
|---|---|
| The sweep also reads slots that appear later in its week | Not built. A thief could then have new values held on every device for a week, with new keys each time, and a held value makes `get` exit 7 |
| Call nothing left while any peer's slot does not open | Not built. That is also the ordinary newcomer beside a sleeper, whose edit is left in truth |
| Open the word with the earlier key | `renew --keep-old` keeps none, and a newcomer never had it |
| **Look whether word to the earlier keys, or to the sponsor, lies in the slot** | Taken. The part's name follows from their link key, so one byte shows it |

While such word lies there, `sync` says that the edits do not count as left, and why. They are deposited all the same. The remover's next `sync` answers the new keys, which then know that they are out, and `join` hands the edit over.
The sign is unsigned. A thief can make it only where he can already raise the doubt `unopened`, or for a slot's first write.

A device that is recovered from a backup asks after the backup's writer, in strangers' slots only (seed 22287). There such word is most likely another recovery's.

A roll that crosses a pairing suspends the newcomer, and leaves no such word. There the sign is that its sponsor has since written for others only.

**Tests.** `a-suspended-newcomer-calls-nothing-left`, `a-second-recovery-leaves-nothing-where-the-first-has-swept`, `a-removed-devices-copy-leaves-an-edit-after-the-sweep`, `a-removed-devices-newcomer-leaves-an-edit-after-the-sweep`.

**What a model tester broke,** on the real programs.

| Story | Cause | Now | Scenario |
|---|---|---|---|
| A removed phone takes new keys twice, or once and then pairs a tablet | Only paired forebears and the last keys were asked after | So are all replaced keys, until another device has heard of their end | `two-steps-from-a-removed-device` |
| A removed tablet comes out of a drawer after word of that has expired | It had no sign | A peer that knew it, and has since written for others only, is one. A forger needs a second slot, unless that peer has none in the box | `a-removed-device-finds-no-word-after-a-month` |
| The sponsor renews, and so does the phone. The warning came, and its remedy did not end it. That was new with this fix | A device leaves word to its own earlier keys too | The sign ends once the device knows why that word is there | `a-sponsors-new-keys-oust-nobody` |
| A laptop renews and pairs a phone, which pairs a tablet while the laptop is shut. Each `sync` of the tablet warned, with nobody removed. That was new with the first row's fix, and showed in 3 of 22 random plain stories | Only a peer that is no ancestor could end the replaced keys, and there was none, or it was off | An ancestor's word to its own earlier keys is not asked after | `an-ancestors-new-keys-oust-nobody` |

The first story [is still open](a-sibling-hides-word-of-a-removal.md) if the new keys pair two devices.
A removed device that finds only expired slots, or only those of keys that it does not know, still calls its edit left. `join` hands that over.

**Cost.** Up to eight requests of one byte, for each head that is for others, while some peer has not heard of this device. `left` gains the key `may_be_out`.

## A remover that reaches no mailbox

**How it showed.** A removes B, and tells C nearby. C sweeps. B, which is still in use, finds no word of its removal, and calls an edit left. C's `sync` succeeds without it.

**Cause.** Every device sweeps, but only the remover left word.

**Fix.** A device that sweeps a box at home leaves word too, if the remover's slot there is older than its news. That is decided once, at its first write.

The first version closed a swept mailbox as soon as it was read, before the word had gone. The check's new event `still-in-use` found that, and the suspended newcomer above, in 800 seeds.

**Tests.** `whoever-sweeps-leaves-word-of-the-removal`, `a-sweep-leaves-word-on-an-ended-offer`. **Cost:** about 400 bytes for each mailbox at home, on each device that hears of a removal before the remover has written there.

## Between the reading and the word

**How it showed.** A reads B's slot, and loses its link before its word arrives. B calls an edit left. A never reads that slot again.

**Fix.** A box stays open to further deposits until the answer to the check-in that leaves the word. A thief gains that round trip, or more if his own mailbox refuses the check-in. What he writes is only held, within his share.

**Test.** `a-sweep-stays-open-until-its-word-is-left`.

## A peer whose only server has gone

**How it showed** (seeds 20074, 21162, 21324). The device that offered the vault's only server is removed. Another sets a list, and calls an edit left there. A third, which has no server now, removes the author and succeeds without the edit.

**Cause.** A peer counted as within reach if it had ever heard of an offer.

**Fix.** It must have heard of one that it still reads. Otherwise it is named as stranded, as one that never had a server is.

**Test.** `nothing-is-left-for-a-peer-whose-offer-has-ended`.
