# A rebuilt record gives a settled address the other site's fields

State: open

**Found by** a model tester, with the real programs.

**How it shows.** Two devices add one path, for a forum and for a bank, and the owner keeps the forum. The bank's one-time key and PIN stay in the record, and are [not filled in](settled-address-gets-the-other-sites-values.md).
After `purge` and `undo --paper`, a move, or an export and import, the forum gets them. Removing those fields ends it.

**Cause.** Only the parents of the record's changes say which address a value was saved for. Both rebuild the history as one line.

**Mended in part.** `purge --history` had the same effect. It now refuses such a record and names the fields, until they are removed or saved again. Test: `TestASettledAddressGetsNothingOfTheOtherSiteAfterAPurgeOfHistory`, which was expected to fail.

**What was considered** for the rest. Nothing was built. An export lists versions with no parents, so an import cannot tell this record from one whose address was changed: that takes a new member in the file. `undo --paper` and a move would each need a rule of their own.
The choice could remove the other address's fields. But two addresses are often one site's, and it would then silently take away a working one-time key or password, for `purge --history` to erase.
It could instead move them to a record of their own. That loses nothing, but every client that settles a conflict would have to say so.

**Test.** `TestASettledAddressGetsNothingOfTheOtherSiteAfterAnImport`, expected to fail.
