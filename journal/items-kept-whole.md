# Importing a login whole, and asking where edits cross

**The problem.** Release 0.8.0 compared a later export with its record field by field, updated some fields and set rivals beside others. Model testers found nine ways in which that joined one account's name or site to another's secret, or lost a login, all with one device and no fault.
Each earlier fix had added a rule for one more pair of fields.

**The law.** Each site, user name and secret that a page or an export gets were together in one item of a file, or in a record as its owner saved it. `TestNoSecretGoesWhereItNeverWas` plays seeded histories of 16 steps against it.

## Options

A trial counted the histories, of 1,000, that broke an earlier form of the law, with no passkeys or rules. Those figures were not measured again.

| Two devices | Field by field (0.8.0) | Whole items |
|---|--:|--:|
| in step, imports only | 71 | 0 |
| in step, with edits, choices and undos | 198 | 0 |
| apart, imports only | 162 | 5 |
| apart, imports and edits | 342 | 55 |
| apart, edits only | 46 | 46 |

| Option | Why not |
|---|---|
| More rules for rivals | Each mends one story. A set of rivals is parted again by `set`, `undo`, `held accept` and a move |
| One offer with one ID a side, as in the trial | Choosing the file's notes also took its password, and setting the notes dropped that password |
| **One offer, chosen by parts** | |

**The choice.** An import takes all of an item's changes, or stores them as one value, an offer. Only the login and the passkey must stay whole, so each is a part with one ID a side, and every other field is a part by itself. Settling a part writes the offer again without it.
An older file changes nothing. Only equal items share a record, and a user name and address alone no longer match a row.

**A rule of the owner's stands.** With rules in the test, 7 of 3,000 histories gave a file's new password to a subdomain that the file's own rule kept it from, after the owner had refused that rule. To ask each time would also put Bitwarden's re-prompt back with each new password. So the test judges that subdomain only where the owner makes no edits.

## Conflicts that 0.8.0 stored

Their shown values may already mix two accounts, since that release went on updating beside an open conflict. The history still has both accounts, so `formerSides` finds them there, and they are listed and chosen as an offer is.
`conflicts` then lists under "current" the value that choosing it brings back, which pages and git are given at once, and `get` only then.

**Wrong guesses.** Telling an import's updates by their edit failed after `held accept`, which joins edits: it goes by the logical clock now. An undone choice made an update look like the owner's own value.

## Edits that cross

A new address on one device and a new password on another both apply, and stored merges must not change. So the pair is marked, and a client asks.

| Option | Why not |
|---|---|
| Make it a conflict | It changes the stored merge, and releases would disagree |
| Ask until the next edit of any field | An import or a rename would answer for the owner |
| Ask unless the history shows the two together | A move or a purge of the history forgets parents, so ordinary logins would be doubted for good |
| **Ask only where the history shows them apart** | |

A move and a purge of the history write down the pairs that had crossed. Without that note, 2 of 150 histories lost the question in a move. Refusing the purge was tried first, and stopped owners whose twins had merged long ago.
A user name that crosses a password is not asked about: both were saved for one site.

An undo at first counted as saving the pair, in 4 of 1,000 histories with edits apart. To judge only the write that it puts back then missed an undo that itself crossed an address. Both count now.

With 1,000 seeds for each of its five kinds, the test now fails in one history: seed 191 of "edits apart". There the owner settles a conflict of passwords while the record shows a pattern from the other device, and that choice ends the question. On 0.8.0, 65 of its usual 400 histories fail.

## Twins

| Option | Result |
|---|---|
| A random family | It ends every fusion, but the same `set` on two devices makes two records. In the trial, 21 tests or more failed |
| Decide at the merge, by the present user names | Stored records would part under their owners, and releases would show different records |
| **Derive the family from the path, the user name and the kind** | Records that began with no user name on both devices still merge |

## Two laws in `lab/edits`

Accepting all equals a plain sync, and a command and its undo equal nothing, judged by `get`, site look-ups, both ways to resolve and the next import. They found that an undone import lost the offer that it had replaced, that an offer which was settled while held was made again, and that a field which had been added and undone made a conflict of an update.
The first leaves out an import that only notes a file's date or its agreement, since that holds no value. Of 2,000 seeds it still fails in one, 1791: an acceptance ranks an import's write below a settled rival of 0.8.0, which a later conflict then lists again.
