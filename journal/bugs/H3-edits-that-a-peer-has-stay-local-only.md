# Edits stayed local-only although a peer had as much

State: fixed

**Found by** the simulator, in [long sweeps](remainders-from-long-sweeps.md) and in the scripts of [vaults that an earlier release had erased](L11-what-an-earlier-release-erased-too-early.md). None was tried on the real programs.

**How it showed.** A device went on counting an edit as local-only, for a week or until some device was unlocked.

**Cause.** I looked for one, and found four. In each, the device read a peer's statement by a sign that was too coarse.

| Scenario | Cause | Fix |
|---|---|---|
| `upgraded-while-locked-after-pairing-again` | A removed device's edit was a hole everywhere, and was counted though it was not here either | A peer with the same digest of holes has as much as this device |
| `upgraded-seal-stays-local-only` | The same, and the hole's number also covered a second seal, which all had | The same |
| the same, seed 11 | A peer's base was taken to hide attachments, though the peer no longer used it and had the seal whole | Outside the checkpoints that a peer uses, its gaps and holes say all |
| `locked-beside-a-forked-edit` | A checkpoint numbers the edits that it lacks, and two had that number | If another with that number is under what the checkpoint did without, and this one is not, the other is meant |
| `local-only-beside-a-locked-peer` | A newcomer whose sponsor was gone showed that it had joined by an empty hand-over, which needs the passphrase | Its statement has a row about itself, with no tips. No field was added |

**What still counts.** A hole is never called synced. One of the device's own edits counts as local-only, and so does any while `contested` says that its attic may have more than the peers.

**Tests.** Those scenarios. Of 12 seeds, the first failed 3 and the second 2, and the last two at least 7. Each now passes 60.
With and without the fixes, 1,000 seeds each of the default, `--upgrades` and `--thieves` passed, from 52000000.
