# After crossed `servers set`, a renewal changed the list, and `sync` exited 0 without an edit

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Two devices each set a list before syncing, and agreed on one. Its setter ran `renew`, and then could not reach that list's mailboxes. Its `sync` exited 0 without an edit that the peer had left there. Nothing said that the list had changed.

**Cause.** Of lists that were set apart, a paired signer's goes first, so retiring the old keys put the other list in force. The device ranked a peer's lists by its own roster, and took a peer that had confirmed the list in force to be on it.

**Fix.** A peer's list follows from the standings that it has confirmed. The first three rival lists also stay in use, and are needed, until it confirms each act that bears on their order. The change of list is announced.

**What failed.** Nothing else was built. An order that ignores renewals would put this release and earlier ones on different lists.

**Test.** `TestAPeerIsLookedForOnTheListThatARenewalHasOutranked`.

**Cost.** Until a peer has heard of such a renewal or removal, `sync` needs the mailboxes of both lists. The list still changes.
