# What a whole import still gets wrong

State: open

**Found by** a model tester, who read [the change](../items-kept-whole.md) and tried it on the real programs.

| How it shows | Cause | Why it is open |
|---|---|---|
| One device changes a password while another imports a file in which the item is another account's. Only the password is a conflict, and keeping it leaves it under the file's name | The update applied, and conflicts between devices are chosen by the field | It needs those to be chosen by account too. Pages are given the right pairs until the choice |
| Two devices, apart, each settle another part of one import's conflict. Both parts come back, or the field `imported item` is in conflict | Each writes the rest of the offer. The whole import brought this | A settled offer would have to stay unlisted, and then outlive a purge of the history. Choosing again ends it, and loses nothing |
| If a CXF item's first login or passkey is removed or moved down, its record is updated to the next one's | The first has the item's ID | A new ID would part it from records that are stored. The earlier account is in the history |

**Tests.** `TestKnownAPasswordThatCrossesAnImportKeepsItsName` and `TestKnownPartsThatAreSettledOnTwoDevicesStaySettled`. The third has none.

## Settled

The first three came with that change. Each test failed before its fix.

- **Keeping the current value lost in silence to another device's choice of the file's.** That side wrote nothing. It now writes its values again. Test: `TestOppositeChoicesOnTwoDevicesAreAConflict`.
- **A password that 0.8.0 had updated beside a further site went back to the replaced one.** An update now stands if the file had it with the record's user and all of its sites. Test: a case of `TestConflictsOfAnEarlierReleaseAreResolvedByAccount`.
- **A pattern that listed nine domains matched none.** A class is now a wildcard only if it has a long range. Test: a row of `TestRules`.
- **A save ended a conflict of 0.8.0 with two accounts mixed.** It now keeps the record's whole login. Test: `TestASaveEndsAConflictOfAnEarlierReleaseWithOneAccount`.
