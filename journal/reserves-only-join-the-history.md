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

## The price

- After a crossed restore the owner picks the values from `history`, where `held accept --all` did it. They are listed newest first by their authors' clocks. Nothing says which were present, or in conflict, or that a field had been removed.
- Reads of such a record say that the field is not found. They do not exit 7, since nothing is held.
- With a device away, `purge --history` is refused for a record that a third device has saved to since. It still works on the device that made all those saves, and `purge` of the record does not wait for saves.

## Not chosen

| Way | Why not |
|---|---|
| No reserve is ever held | A restore that crosses `purge --history` would put the purged passwords back with no word. Reasoned |
| The crossed record goes to the trash, as other remains of a purge do | The next `trash empty` would erase what the owner believes he has restored. Reasoned |
| [`purge --history` waits for all saves](../lab/trials/a-purge-of-the-history-waits-for-all-saves.patch) | Changing a password and erasing the old one would need every device. A device's own saves are held only together with its purge, and no sample is left that needs it |
| A record with only reserves of discarded values is hidden | It could then never be purged. Reasoned |
