# A rebuilt record gave a settled address the other site's fields

State: fixed

**Found by** a model tester, with the real programs.

**How it shows.** Two devices add one path, for a forum and for a bank, and the owner keeps the forum. The bank's one-time key and PIN stay in the record, and are [not filled in](settled-address-gets-the-other-sites-values.md).
After `purge` and `undo --paper`, a move, or an export and import, the forum gets them. Removing those fields ends it.

**Cause.** Only the parents of the record's changes say which address a value was saved for. Both rebuild the history as one line.

**More routes.** An earlier study by a model mended the export of a settled record. A property test then tried five ways for two logins to meet, each followed by one of ten steps and a choice of address. With that patch in, 42 of the 50 pairs leaked.

| Route | Why it leaked | Now |
|---|---|---|
| Export, a move and `undo --paper`, with the address settled or still in conflict | the parents are lost | `State.Apart` decides for all three. The record keeps the shown address's login, and each other value is named `other site: FIELD`, which no page gets |
| `held accept`, also of a hand-over or of what a follower brings | each value is accepted in a change of its own, and a value that was saved with no known address went to any | an acceptance has seen what its original had. Once a snapshot has forgotten that, it goes to neither site |
| `undo` of the choice, or of a field's removal | the values were written again by one who had seen both sites | what an undo puts back stands for the first write |
| `restore` of an old value | the same | refused for the other side's value, unless its address is restored with it, and while addresses of two sites conflict |
| `purge --history` | the parents are erased | refused, as before |

The test also found that `undo --paper` could make an old value of a moved record current. The revived record now ends every old value.

**Options that lost.**

- Rename at the moment of the choice. No later route could then leak, but stored records and edits that cross the choice would still need all of the above. And two addresses are often one site's, so `resolve` would take a working key from `totp`.
- Carry the parents along. An export has no place for them, and a change replaces its keys in all its parents, which is why a move writes one line for each key.
- Withhold every value whose address is not known. A moved or purged history knows none, so a later conflict of addresses would withhold the record's own password. It applies only to acceptances.

**Cost.** A move or `undo --paper` ends a conflict between two sites' logins, for the shown one. The other is kept as fields, and is no longer filled in. After any rebuild, `restore` cannot tell whose an old value was, and takes its ID as the owner's word.

**Tests.** `TestNoRebuildGivesASiteAnothersValue` passed 4,000 scripts for each way of meeting. `TestARebuiltRecordKeepsTheShownSitesOwnLogin` holds the other side. `TestASettledAddressGetsNothingOfTheOtherSiteAfterAPurgeOfHistory` has the refusal.
