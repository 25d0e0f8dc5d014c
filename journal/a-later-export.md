# A later export from the same product

**Decision.** A record notes which item it came from. A later export is compared, field by field, with the record's latest imported write. It replaces a value only with the item's ID, a later date, a value that the record never had, and no change here. All else that differs goes beside ours, as a conflict.

**The problem.** People keep the old product for some weeks. In an earlier study by a model, a second import added 33 records of which 8 were new: 18 twins, 5 renamed twins and 2 that had been deleted. `get` gave the dead password. That was not measured again; below, 1,500 changed passwords made 1,500 twins in 0.7.0.

## Options

Only the chosen ones were built.

| Question | Chosen | Others, and why not |
|---|---|---|
| What to compare with | the imported write, in the history | A hash of it would confirm a guess of a purged password. So such a record no longer gets the fingerprint that imports used to write. After `purge --history` there is nothing to compare with: the same or an older export changes nothing, and any other makes a conflict. Leaving out what no date placed [lost new passwords](bugs/an-import-cannot-tell-a-purged-password-from-a-new-one.md) |
| How ours stays current | a flag that ranks the import's write last | By the old order a value beats its absence, and a later import an earlier one, so a new `url2` would have been shown and filled. A held write would have made `get` exit 7 |
| What a purge leaves | a list of keyed digests, written with the import | Written by the purge, every way of purging would have to know of it. The key is in the vault beside the digests, since all devices and a later vault need it. So they hide only an ID that cannot be guessed, as these products' are |
| A file with no IDs | found by the path, name and address that it came with; only conflicts | To take the file's value lets an old file roll back. To add a twin leaves the dead password unmarked |
| A purged row with no ID | comes back, and added rows are named | A digest of its name would confirm a guess of what was purged. The vault cannot tell it from a new row |
| A changed site or rule | the whole item becomes conflicts | Updating the password alone gives the new site's password to the old site |
| Keystead's own exports | as before: they add, and bring back what was deleted | They are what one restores from |
| Records of 0.7.0 | found like rows, and then given the ID | Rules that it dropped are applied at once if they only withhold the login: they are no change in the source, and as conflicts they would have left it filled |

A date that has advanced is saved even if no value changed. Otherwise an export from between the two would pass for a later one. Devices that import different exports while apart get an ordinary conflict.

## What went wrong

- The conflict first had only the values that differed. Once the owner chose the new address, the [rule for sites](sides-of-a-login.md) withheld the user name, as saved only for the old one. The equal values are now written beside the address too.
- An export or a move took an unchosen further address for a shown one, and so made the file's password current. Only shown addresses count now.
- An undone import leaves its records in the trash, where they would have stayed for good. `undo` now marks them.
- A tester then found [nine faults in longer stories](bugs/a-later-export-misleads-in-longer-stories.md).

## Cost

One process for each import, with its unlock, on a 32-core machine whose load from other work was about 280. So processor time says more than wall time. Three runs each, in turns; 5% of the passwords differ in the second file.

| Items | Import | 0.7.0: processor s; peak MB | Now |
|---|---|---|---|
| 3,000, JSON | first | 0.57; 139 to 140 | 0.48 to 0.61; 142 to 143 |
| | second | 0.58 to 0.66; 142 | 0.50 to 0.60; 150 to 152 |
| 30,000, JSON | first | 3.10 to 3.48; 282 to 292 | 2.99 to 3.55; 342 to 358 |
| | second | 3.46 to 3.58; 336 to 347 | 3.28 to 3.92; 365 to 391 |
| 30,000, CSV | first | 1.36 to 1.65; 195 to 199 | 1.28 to 1.39; 194 to 207 |
| | second | 1.94 to 2.00; 198 to 209 | 2.02 to 2.05; 237 to 244 |

Wall times for 30,000 in JSON were 3.1 to 3.9 s before, and 2.7 to 3.8 s now. Time is about the same, and peak memory up to a quarter higher.
