# Which values of a conflict go to which site

**The problem.** Records merge field by field, so the shown address may be one writer's and the shown password another's. An http page [was offered](bugs/two-sites-logins-merge.md) an https password.

Only the last of these options was built. Nothing was timed; a record with no conflict takes none of this work.

| Option | Why not |
|---|---|
| Longer paths alone | Two `add`s still merge, and so have existing records |
| Keep twins apart if their addresses differ | Devices of two releases would show different records, and two edits of one record mix too |
| Offer nothing while the address is in conflict | Both sites lose their login, and settling the address first brings the leak back |
| Pair values of one edit or device | `set` saves a field at a time, and one device may write both sides |
| **Pair them by ancestry, in `Logins`** | |

**The rule.** A value is for an address if its writer had that address, or if the address's writer had that value and no rival. If no value of a field is, and the address is undisputed, the record has moved and they all go with it.
Each password is a side, with the other fields as its writer had them. The browser, git and apps all get these sides from one read.

**Wrong guesses.** Making a side for every value in conflict gave one site's password beside the other's one-time key, and a conflict of notes paired bob with ann's password. So passwords come first, and another value makes a side only if none has it yet.
Trusting every parent leaked after a move to a new vault, which puts the old values of both sides in one line. A property test showed that at its first try. A moved change now follows only its own device's earlier ones.
Taking every new address for a move [leaked once the conflict was settled](bugs/settled-address-gets-the-other-sites-values.md).
So did [a third address, or a removal](bugs/a-third-address-got-both-sites-logins.md). Those now keep only what every side had.

## One rule for a split

By then there was a rule each for an open conflict, a choice, a third address, a removal, a further address, a restore and an import's dispute. [Twins with addresses in different fields](bugs/twins-with-no-address-in-conflict-share-fields.md) would have been the eighth.

**The rule,** in `splits.go`. Rival addresses split a record for good. A value belongs to the sides that it was saved with. An address that is written later comes from where its site was before, or else from all that it has followed.
It gets a value only if that belongs to each of its sides. A further address is such a value too. While several sides are present, what is saved over both goes to neither.
Choices, third addresses, removals and restores need no code of their own now. What is left beside the rule is for histories that no longer show their parents, and for an import's rivals, which have none.

| Option | Why not |
|---|---|
| Give a value only to addresses that its writer had seen | A login would lose its password whenever it got a new address |
| Call any two addresses rivals whose writers have not seen each other | A move and a purge of the history forget parents, so ordinary logins with a `url2` would split. Only twins' addresses are compared across fields |
| Keep twins of different sites as two records | It changes the merge, and leaves every rule in place for two edits of one record |

Only the chosen one was built. No passing test had to change. The code is about 110 lines longer than before.

**Compared with the earlier rules,** on 20,000 random scripts of three to eight steps, with two devices and three sites, by a test that was not kept: of 59,928 answers, 1,089 give fewer values and 161 give one that they did not.
A model read the shortest 14 of several kinds. Most with fewer are this bug. In those with more, both sides' writers had seen the value, or the two logins had shared a site.
The comparison also found a fault in the first version: a conflict in `url2` counted as settled once the twins' first addresses were.
