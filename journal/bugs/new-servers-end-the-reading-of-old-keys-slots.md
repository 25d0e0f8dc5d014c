# A new server list ended the reading of old keys' slots

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A device left an edit in the mailboxes and was put back. While they were unreachable it synced by relay and renewed, and the owner set a list without them. They came back with the edit, which was neither applied nor held.

**Cause.** `routes.addAbandoned` looked for [those slots](../reading-abandoned-deposits.md) only on the present list.

**Fix.** It also looks on each earlier list or edition that was replaced after the renewal, or in the seven days before. A list that a removal has voided is left out, since it may be a thief's.

**Rejected.** Storing the list that was in force at the renewal would miss the second scenario, in which the new list comes first.

**Test.** The scenarios `renewal-reads-its-slots-on-an-earlier-list` and `renewal-after-new-servers-reads-the-old-ones` each failed 5 seeds of 5. None has editions.

**Cost.** If those mailboxes are gone for good, the renewed device tries them for seven days. No `sync` needs their answer.
