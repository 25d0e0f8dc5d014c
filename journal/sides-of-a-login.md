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
