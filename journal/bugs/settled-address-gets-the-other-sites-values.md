# A settled address got the other site's one-time code and PIN

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Two devices added one path for a bank and for an http forum. After `resolve` for the forum, the browser was given the fields that only the bank's login had.

**Cause.** The choice of an address passed for a move, which takes all values along. With no conflict left, nothing was filtered.

**Fix.** `Logins` leaves out what was saved only for an address that lost a conflict, also after a later move.

**Test.** `TestSettlingAnAddressGivesItNothingOfTheOtherSite`.

**Cost.** `Logins` reads the history of a record with three or more writes of addresses (not timed). If both addresses were one site's, such a value must be removed and saved anew to be filled in. The rule rests on the history, so such values get other names when [that is rebuilt](a-rebuilt-record-gives-a-pin-to-another-site.md).
