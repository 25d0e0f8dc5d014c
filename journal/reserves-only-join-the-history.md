# A reserve only joins the history

**Decision.** A value that outlives a purge only as the reserve of a restore is an old value. It is no longer held as a present one, and `held accept` cannot make it current. The owner restores it like any old value, by a plain save. `purge --history` also waits for other devices' saves in the record.

## The problem

[The model of every command](a-model-of-every-command.md) rejected about one fresh script in 25,000, and [the causes were sorted](causes-of-rejected-scripts.md). Reserves were in 17 of the 34 open samples, and in most that revived a value.
A purge erases what a reserve's value had replaced, and what had replaced it. So to make one current by an acceptance, which must outrank nothing, took guesses: which held edit had seen it, whether two acceptances were one, what an undo holds again. A move had to carry each guess along.

## What was built

| Step | Open samples left, of 34 | Of the kinds `lost`, `revived`, `unpurged`, `unheld` |
|---|--:|--:|
| Before | 34 | 16 |
| A reserve only joins the history | 18 | 5 |
| `purge --history` waits for other devices' saves, and a held kept copy of a known value is not listed | 12 | 0 |
| Four mends, below | 5 | 0 |

- A restore writes one reserve of each value, where it wrote two of a present one. Stored reserves of the second kind are read as the first.
- The crossed record is listed with no fields, and has a conflict on its path, which is what tells the owner.
- A reserve is still held if the record's history has been purged, or if only a follower of a move had it. Otherwise a purged password would be back in silence. Accepting it only lets it join the history.
- Gone with this: taking up a reserve, holding one again by an undo, and all that a move did to recognise the acceptance of one.

The mends: a replaced held acceptance shares the fate of its original, also a discard. An undo brings back an acceptance that the undone edit had outdated. A move keeps a record whose only reserves are of discarded values. The mark by which a save settles an unlisted removal makes no purge wait.

## Fresh sweeps

All on the merge alone. But for the first row, one script in eight is of the longer kind, and the rest are dense. The old code failed 8 of 199,000 such scripts; that was not measured again.

| Code | First seed | Scripts | Failed |
|---|---|--:|---|
| The first step; every second script is of the longer kind | 100000001 | 97,000 | 0 |
| The first two | 110000001 | 200,000 | 4: two `trash`, `move`, `unsettled` |
| And the four mends | 120000001 | 1,000,000 | 14: **one `revived`, one `unpurged`**, five `housekeeping`, three `trash`, two `move`, two `doubled` |
| And those two mended, both `move`, and one `housekeeping` | 150000001 | 121,000 | 3: `path`, `trash`, `twice` |
| And the `doubled` | 180000001 | 221,000 | 4: two `trash`, [`checkpoint`](bugs/a-checkpoint-revives-an-accepted-value.md), `unspared` |
| And those last two | 190000001 | 349,000 | 7: **one `lost`, one `unheld`**, two `housekeeping`, `trash`, `twice`, `unrefused` |

The [`revived`](bugs/a-follower-does-not-know-a-value-that-a-move-gave-a-path.md) and the [`unpurged`](bugs/a-void-reserve-comes-back.md) script fail on the old code too, and so does the `doubled` one that I tried. There a follower now brings the ties of twins that a purge of the history had taken.
My mend of the wait had caused the `unrefused`, and was narrowed after that sweep. The `lost` and the `unheld` script fail on the old code too. They were [ended later](bugs/a-restore-a-purge-and-a-move-drop-a-value.md). In both, a device restores an old value, purges the history while its own saves are unconfirmed, and then follows a move. A wait for all saves is the first thing to try.
`-near` now draws from the mended scripts too, and shrinks what fails. In 80,000 such scripts it found one more value, the void reserve in a move.

## Wrong guesses

- My mend for a replaced held acceptance hid its value from the history, but a move still took the reserve of that. It caused both failures of the kind `move` in the million. The mend for that then dropped a reserve beside a void acceptance, which a later sweep found as `unspared`.
- I marked a follower's reserve with the flag of made-up writes, which an acceptance skips. Accepting a held restore would then have dropped the reserve and left its new copy behind. No sweep found that; I saw it when I listed the flag's readers. `TestAFollowersReserveOutlivesARestoreThatIsAccepted` failed until it was mended.
- I took a device's own saves to need no wait, since they are held only together with its purge. The last sweep puts that in doubt.

## A second reading of the samples that were blamed on the model

By another model, on the old code. The earlier entry does not name them, so I read five that fit its words. All five pass now, and the model's demands on present values are the same or stricter.

| Sample | Verdict |
|---|---|
| A reserve is accepted into a field that was empty (`accept 0 11; accept 0`) | The model was wrong by the old meaning, as far as the script shows: the owner got what was listed |
| The same, but an applied `unset` had seen the value (three scripts) | **The product was wrong.** Accepting all made a removed password current, and an acceptance must revive nothing |
| `lost`: an acceptance crosses a purge that had the held value in sight | The model was wrong. A copy shares its original's fate |

I blame the model for two of the open samples of the kind `trash`, and left it as it is. When only `@state` is accepted, it also accepts the marks of held undos, which the product does not list.

## Changed tests

Another model read these, and planted four faults. The model of every command caught three: a restore that reserves no present value, an accepted reserve that becomes current, and one that is dropped.
Two tests were looser than before. The fourth fault, a discard that leaves a held reserve on disk, failed nothing but one expected failure, by chance: `TestDiscardingAHeldReserveErasesIt` now catches it.
And crossed restores had compared only paths between the two devices; they compare held values again, and the histories. The rest are as strict.

| Change | Why it is as strict |
|---|---|
| The model: accepting a reserve writes no value, and names no record | The meaning has changed. Any reserve that becomes current now fails as `revived`. The rules that made two acceptances one are gone, and so is the one place where the product told the model whether a reserve was a present one |
| The model: an undo no longer holds a reserve again | It writes none. A value that a restore has kept must still be in the history or held |
| The model demands the refusal of a purge of the history while a device lacks another's edit | A new demand |
| The merge's property test no longer adds stranded reserves to both sides of "accepting all is like syncing" | It compares present values, and a reserve is none |
| Tests of crossed restores, the stored story of 0.5.0 and the transcript `trash_crossed` restore from the history in place of accepting | They demand the same values afterwards, and the same old ones |
| Gone: discarding stranded reserves, their conflict after an acceptance, and the undo that held one again | So are those steps. In their place: both purges erase them, both sides of a conflict are in the history, and an undo leaves them there |
| `TestAPurgedPasswordOfARemovedAuthorCanReturn` removes the author from an old disk | The wait refuses its earlier script. The assertions are the same |
| The transcript `undo_purged_history` removes an absent device first | The same wait. The assertions are the same |

## The price

- After a crossed restore the owner picks the values from `history`, where `held accept --all` did it. They are listed newest first by their authors' clocks. Nothing says which were present, or in conflict, or that a field had been removed.
- Reads of such a record say that the field is not found. They do not exit 7, since nothing is held.
- With a device away, `purge --history` is refused for a record that a third device has saved to since. It still works on the device that made all those saves, and `purge` of the record does not wait for saves.

## Not chosen

| Way | Why not |
|---|---|
| No reserve is ever held | A restore that crosses `purge --history` would put the purged passwords back with no word. Reasoned |
| The crossed record goes to the trash, as other remains of a purge do | The next `trash empty` would erase what the owner believes he has restored. Reasoned |
| [`purge --history` waits for all saves](../lab/trials/a-purge-of-the-history-waits-for-all-saves.patch) | Changing a password and erasing the old one would need every device. It has not been tried on the last two samples |
| A record with only reserves of discarded values is hidden | It could then never be purged. Reasoned |
