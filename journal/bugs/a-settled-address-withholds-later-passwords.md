# A settled address withheld its own password

State: fixed

**Found by** a model tester, with the real programs. It came with [the rule for a settled address](settled-address-gets-the-other-sites-values.md).

**How it showed.** After a conflict of addresses, a move to a new address and a new password, a second address got no password. Nor did the chosen address of a record that two devices had imported.

**Cause.** A value that was saved after the choice was judged by the record as it was before. And an address counted as saved with a value only if the field had one write, where twins have two equal ones.

**Fix.** A write that has seen the choice is never left behind, and equal writes count as one.

**Cost.** None.

**Test.** `TestASettledAddressWithholdsNoPasswordOfItsOwn`.
