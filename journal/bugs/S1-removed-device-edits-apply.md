# S1. A removed device's later edits apply

State: fixed

**Found by** model testers (guards: `late-renewal-makes-peer-keep-edits`, `late-puppet-gets-its-edits-kept`, `removed-pair-vouches-for-late-edits`, `approve-undoes-removal-of-renewed-phone`;
core: `overrule-applies-thiefs-late-edit`, `thief-removes-remover-and-nas-erases`), and a reading of our own limits (`thief-feeds-a-device-for-eight-days`, F1, K42, K43).

**How it showed.** After his removal, a thief with ordinary commands changed and purged passwords on every device, in three cases with no alarm.

**Cause.** Every cut and keep of a device was joined into one set, whoever signed it and whichever removal it answered. A device that had erased its history signed a keep for the thief.

**Fix.** [One rule](../removal-bounds.md), and around it:

- The owner's removal is set aside when it is turned away, so that `--paper` on that device can side with it.
- `approve` refuses a renewal of a removed device, which is listed as removed, and a device that would bring others with it.
- Removing a peer that lacks an edit does not shorten the week before erasing.
- A copy of a given-up edit is held once its original is (K42).
- By reading, a seventh route: the thief renews with his clock ahead and keeps the old keys, whose edits are then in time until that date. A removal now also cuts what its target removed with a future date.
- Keeps are announced (F12). A locked device stops warning of edits that a keep has made apply; a model tester saw it go on until the next unlock (`keep-ends-a-locked-warning`).
- A folder that a removed device paired has its edits held when it is paired again (F13).

**A model tester then found five ways round**, of which the third was new with the fix:

| Find | Fix | Test |
|---|---|---|
| A rightly dated renewal hid a postdated one, and `--paper` did not look for either | The search follows every removal, in both commands | `thief-postdates-one-of-two-renewals`; `TestThePaperKeyAlsoCutsWhatItsTargetPostdated` |
| `contested` advised `recover`, which keeps all that a misled device shows | It advises `--paper` first. `recover` cannot know which of two removers is the thief | the tester's case only |
| An upgrade held an edit that one of two removers had seen, if that one was gone | A store of 49c67af signs once for what any removal that counts allows | `TestAnUpgradeKeepsWhatOneOfTwoRemoversHadSeen` |
| A removal that missed a renewal held all the synced edits since | The renewal is bound by that removal, so keeps apply | `removal-misses-a-renewal` |
| The thief removed the remover before anything was edited, and so still hastened erasing | Later edits of other devices also keep the week | `thief-removes-the-remover-first` |

The tester also saw `undo --paper` take edits back and then report failure, with a false notice of a pairing, and the alarm left standing. All three are fixed, and were checked by hand only: the project has no test of the command's output for this.

The fourth has [a variant](S2-removal-misses-a-recovery.md) that is not fixed.

**Not fixable.**

- F12, K44: a stolen locked device that is still paired can sign a false keep, or acknowledge an edit and destroy it. A NAS must do both while locked, and nobody can check what it stored when.
  Leaving its keeps out of its own removal would take back honest edits whenever a NAS is retired.
- F9, K41: a paired thief's checkpoint that claims a withheld edit looks exactly like an honest purge across a gap, since a purge leaves no trace. Warning of one would warn of all. A claim of a given-up edit adds nothing to that.
- An honest edit that only a misled device had, and that the thief purged or replaced there a week before it heard, is in its attic alone. Purges must be erased in seven days, and it cannot know whose is late. It raises an alarm, and `undo --paper` takes the edit back.

[What is left](S1-after-erasing-too-early.md) has a file of its own.

**Wrong guesses.** I first kept the week after any removal by another device. Five scenarios showed that this delays ordinary purges, so it now needs a peer that lacked an edit.
I first judged a snapshot genuine as a whole, which failed for a device's own edits on top of a thief's checkpoint. Copies first waited until every peer had given the holes up, which a dead peer never does.
Erasing at different times also exposed an old fault: an attachment stayed local-only beside a lost one if only the peer had erased.

**Tests.** The scenarios `thief-*`, `erased-for-a-thief`, `kept-after-erasing`, `two-removals-of-one-device`, `removed-again-after-the-remover`, `overruled-where-the-thief-came-first` and `approval-undoes-no-removal`;
`sim --thieves`, whose check `late-edit` goes by who held which device; `plantedInTheft`, which puts the old rules back; `TestACopyFallsWithTheEditThatItWasMadeFrom`.
`TestRemovalsOfRelease040AreJudgedAnew` opens folders of 49c67af: what they had erased still applies, a thief's edit that is still whole becomes held, and there is no alarm.
By hand, with either of those two folders left on 49c67af and purges on each side: one head, no alarm, the old program went on showing the thief's edit, and they agreed once both were upgraded.

**Changed tests.**

- `late-keep` required the thief's value. As `erased-for-a-thief` it requires the owner's. `no-settle-before-a-late-keep` is only renamed, to `erased-beside-a-late-edit`.
- `salvaged-then-kept` and `made-up-for-beside-open-holes` got their keep from a late keep. The puppet now hears of the removal before it is recovered, and so signs it knowingly.
- `TestNoCheckpointIsWrittenAheadOfALateKeep` and five planted bugs went with the late keep. So did two excuses, in `keep` and `replay`.
- `keep` asks that the edit was in time for the removal that the keep names, not for all. `late-edit` checks the outcome.
- `settle` takes edits back from the attic of a device that raises the new alarm, as that tells the owner to. Two scenarios require the right values before that.
- `rejoin-suspended` required that folder's edit to apply. It now requires it to be held, and to apply once accepted. Its planted bug is turned round.
- A stolen device's clock no longer excuses a held edit. The model knows of void removals.

- `false-alarm` allows the new alarm, and no longer knows the one about late keeps.

The tester gave these a second reading, and had three objections.

1. Taking edits back before the last check could hide a thief who hastens erasing. `erasure` now fails if he gets an edit that the remover lacks erased within a week, and `settle` checks the records first too. `lost-edit` and `revived` still run only afterwards.
2. The new alarm was allowed after any removal and any erasure. It now needs a base that took as applied what does not apply.
3. The model takes void removals from the product. That stands, as for all its reading of acts; `late-edit` does not depend on it.

**Cost.** Two new fields in revisions (`53`, `54`), which 49c67af ignores. Up to 4,096 arrivals and 64 KiB of purges in a stored checkpoint. One keep for each removal, where several cross.
After a removal, other devices may take seven days to erase a purge. A spoilt checkpoint costs a copy of each live value under it. Speed was not measured; an ordinary edit takes the same path as before.
