# S1. Three histories with holes failed after the fixes

State: fixed

**Found by** the simulator: 4 of 2,000 fresh default seeds failed at 196cbe4. One (901076) is [the chatter after a gone sponsor](H4-chatter-after-a-gone-sponsor.md). Shrunk, the other three passed 40 seeds of 40 on 49c67af.
All have holes from a removed device's checkpoint, which the new [rule for removed devices](../removal-bounds.md) makes more common.

| Seed | How it showed | Cause | Fix | Scenario |
|---|---|---|---|---|
| 901758 | A purged password was back in force | The purge ended a salvaged value, which named only its parent. That was lost, and the grandparent came later | A salvaged value also names its absent ancestors | `late-edit-ends-with-a-purge` |
| 900668 | A recovered device gave up an edit that a peer had | Its week of waiting had run while it was not paired, when no peer would answer | That time does not count | `holes-of-an-unpaired-device-wait` |
| 900697, 910777 | `authentic`: an edit was stored "on a removed device's word" | The model's fault. In all three traces it came from the device's own attic | See below | `taken-back-with-no-peer` |

910740 fails `silence`, and belongs with the chatter. Of 1,000 `--upgrades`, four were [the seal that only an heir stored](W6-a-seal-is-first-stored-by-the-heir.md), and 920153 failed `converge`; I did not trace that one.

**Cost.** A salvaged change has up to 64 more parents. A device that is paired again may wait another week before it gives up holes.

## Changed tests

`authentic` lets a device store a removed author's edit while it reads its attic, if that same disk has stored it whole before. It was checked then.
