# S1. Three histories with holes fail since the fixes

State: open

**Found by** the simulator: 4 of 2,000 fresh default seeds failed at 196cbe4. One (901076) is [the chatter after a gone sponsor](H4-chatter-after-a-gone-sponsor.md), by its script. Shrunk, the other three pass 40 seeds of 40 on 49c67af, so they are regressions.
I have not found which fix causes each. All three have holes from a removed device's checkpoint, and the new [rule for removed devices](../removal-bounds.md) makes those more common.

| Seed | Fails | Of 40 | What the trace shows | Script in `lab/sim/known` |
|---|---|---|---|---|
| 901758 | `purged` | 31 | A device that was away copies a given-up edit after the others have purged its record, and the password is back | `late-copy-outlives-a-purge` |
| 900697 | `authentic` | 14 | A device stores an edit that it held as a link, when only devices that it has removed have it whole. Its hash is in the device's own history, so this may be the check's fault | `hole-filled-by-a-removed-device` |
| 900668 | `holes` | 6 | A recovered device gives up an edit that a paired peer has. Not traced | `recovered-device-gives-up-too-soon` |

**Tried.** No fix. The rule stays, since the bug that it ends let a thief change passwords with ordinary commands.

Later sweeps, at 43810e2: of 1,000 default seeds, 910777 fails `authentic` in the same words, and 910740 `silence` by four messages. Of 1,000 `--upgrades`, four are [the seal that only an heir stored](W6-a-seal-is-first-stored-by-the-heir.md),
and 920153 fails `converge`, with part of a seal missing after 30 s. I did not shrink these, or run them on 49c67af.
