# S1. What a device erased too early does not always come back whole

State: fixed

**Found by** the simulator, with the fix for [S1](S1-removed-device-edits-apply.md) in place: 22 of the first 10,000 `--thieves` seeds, `--tangles` 793, 3358 and 3362, and `--upgrades` 2826.
Most need a device that has erased to a checkpoint over a removed device's later edits, as a rule after a week without hearing the remover. No late edit applied in any of them.

## The last loss

**Fix.** History is now [erased only by agreement](../erasing-by-agreement.md). A device that hears only the thief erases nothing, since the owner's other devices have not agreed and the owner does not confirm his removals.
The argument below, that it cannot be fixed, assumed that a purge must end on a timer. That promise was given up instead. What an earlier release has already erased and let expire stays lost.

**Test.** The scenario `purged-by-a-thief-for-six-weeks` fails 20 seeds of 20 at 22f47cc and under the simulator's `old-erasing`, and none now. The check `given-up` requires the same of every random script.

As it was filed: one loss, which needs a device that hears only the thief for 37 days, so that its attic has expired. An edit that only he and that device had is lost if he purged it (6075, 44718, 45047, 7106144, 13000963),
replaced it more than ten times, or replaced it while it was held (21567).
A false checkpoint of his can do what a purge does (`--traitor statements,checkpoints` 672). The value that the lost one had replaced is then shown, once a peer has brought it.
That seed is this loss: shrunk, it passes if the device hears of the removal after 36 daily starts, and fails after 37 or 38. In the whole seed there are 46.

The 37 days can begin before his purge. If the edit has left the attic, its value comes back from a snapshot there only if the device had merged that itself, and so not if it was locked or crossed a gap.
That looked like the cause in 7203144. At e8bb631 the seed passes, and so does its script under 40 other seeds; which change ended it was not traced. `--thieves` 8101199 fails in that way or a like one: shrunk, it has 38 daily starts that hear only the thief, and his purge after the eighth. Such a value could be listed as held. I have not tried that.

**It cannot be fixed while purges end.** Take two histories. In one, B is the owner's and purges a record while A lies in a drawer. In the other, B is stolen, A has removed it, and no server tells C.
C receives the same bytes at the same times in both. In the first it must keep nothing of the record after 7 and 30 days. So it keeps nothing in the second, and the only other copy was the thief's.
Keeping the attic while a peer is silent would break the promise in the first history and not help in the second, since he can remove A, as the owner would a lost phone.

This file once made that claim for *replaced* values too, which was wrong: see the table below.

The same argument rules out the simple cure for all the rest, which is not to erase on a thief's word: for seven days his word and the owner's are the same bytes.
What a purge must end is values, though, and not their order. So [the links outlast the values](S1-links-are-erased-with-the-values.md), and where [the thief hastens erasing](S1-a-thief-removes-an-edits-author.md) the week is kept.

## What is fixed

| How it showed | Cause | Fix | Scenario |
|---|---|---|---|
| A replaced password was back, or a held one not listed | Copies left out held edits that had been replaced, and those were the links | [The edits are merged as signed](../given-up-edits.md) | `older-value-beside-a-copy`, `older-value-under-a-late-edit`, `held-edit-under-a-held-one` |
| A held purge of nothing was listed on some devices | A repeated purge had a new ID | It keeps its ID | `repeated-purge-is-one-change` |
| Values of version 1 stayed held | The attic gave back no seals | It does | `upgrade-seal-taken-back` |
| An old password stayed, and the alarm ended (4079) | Two checkpoints gave up the same edits under different names, and each seemed to make up for the other | Their numbers are compared | `holes-given-up-twice-apart` |
| The same, after a recovery (default seed 900811) | A recovery ended every `contested` | Not this one | `recovery-keeps-the-attic-alarm` |
| No `diverged` beside an overruling (768, 7490) | The statement's rows followed from a removal that had become void | Void ones are tried too | `statement-ahead-of-an-overruling` |
| A password that the thief had replaced needed the paper key, and was lost after five weeks (8836, 9562) | Only live values were copied from the snapshot | So are old ones that only late edits replaced, if its history matched the device's own merge | `replaced-by-a-thief-for-ten-weeks`, `TestAHistoryWithAGapIsNotConfirmed` |
| A password that he purged only 16 days before was lost, and the one before it shown (7203144, shrunk) | Its edit had left the attic, and the snapshot there that had it was his, and so was passed over | `undo --paper` copies its genuine values, after the edits that may have ended them are back | `purged-by-a-thief-after-four-weeks`, `own-purge-outlasts-an-invalidated-snapshot` |
| The same, for a record that no peer had | His held purge counted as one that forbids a copy | Only a purge that applies does | `held-purge-stops-no-copy` |

**Failed tries.** Calling every edit with a given-up number unsynced never ended where a cloned device had used the number twice. Comparing the numbers only in `stillWithout` made devices write checkpoints for ever (107).
For 900811 I first blamed the model, and excused edits that a backup had left behind; the lost alarm was the cause, and the excuse is gone.

**Cost.** See [the design](../given-up-edits.md). A checkpoint remembers about 500 purges, not 600.

## Changed tests

| Check | Change | Why |
|---|---|---|
| `lost-edit` (1615) | A value may be in the trash if its deleter had its edit, and a purge that hid it | The purge was held later. A replay of the whole history gives the same |
| `granted` (2379) | Not asked of an overruling that leaves its device unpaired | Its grants would not count |
| `false-alarm` (3791, 3861, 4304, 6651, 9066) | `stale` has a cause on a disk that a wrong clock has written | A clone of a device that was 30 days slow got a right clock |
| `replay` | Once given-up edits have all been merged, shown, trashed and held values are compared, if the digest differs | A copy may have ended an ancestor's path or date. Before, such records had the looser check for omitted edits |
| `replay` | A checkpoint over a late seal is not counted as used | The model looked only at edits |
| `replay` and others | A new checkpoint must have each given-up edit that its author stores | The new rule |
| `lost-edit`, `revived` | Also run before any attic is read, for all that is in none | New |
| `converge`, `holes` (`--tangles` 180) | A device's week with holes begins when it is paired | The new rule. `holes` is the stricter for it |
| `same-records` (1469, default 194) | An unread edit that a checkpoint leaves out of its set is not taken for given up | The model took all ancestors for the set |
| `void` | The product's void removals are held against who signed them | New |
| planted bugs | "given-up edit copied on one device's word" is gone with its code; the one for `Follows` has the scenario `copy-falls-with-a-second-removal` | |
