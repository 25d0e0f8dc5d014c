# A second address got the other site's login

State: fixed

**Found by** a model tester, with the real programs and the browser's host.

**How it showed.** Two devices added one path, for a bank and for a forum, and the forum's login also had a `url2`. After `resolve` for the bank, the forum's second address was offered the bank's password and PIN. With only the address settled, an export, a move or `undo --paper` set both passwords apart, so the kept site had none.

**Cause.** Only one side had written `url2`, so it was in no conflict, and passed for an address of the login that won. A `url pattern` did the same. The property test of rebuilt records had one address a side.

**Fix.** A further address or pattern that was saved only with a losing address is left behind with it (`further.go`). It brings no page to the record, and a rebuilt record names it `other site: FIELD`.

**Cost.** If both addresses were one site's, that `url2` must be removed and saved anew, as for the other fields.

**Tests.** `TestNoRebuildGivesASiteAnothersValue` and `TestARebuiltRecordKeepsTheShownSitesOwnLogin` now draw second addresses and patterns, and the first looks at their pages too. Both failed within ten scripts.
