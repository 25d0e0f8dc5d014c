# Word of a removal expired hours after its remover's last sync

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A tablet was removed while it was off, and its remover synced daily. On the eighth day the tablet still took itself for paired, and its `sync` exited 0.

**Cause.** As for [edits](a-fresh-edit-expires-with-an-older-part.md): the word is a part, and was sent again only once it had expired.

**Fix.** It is sent again once it is 12 hours old.

**Test.** The scenario `word-of-a-removal-is-renewed`.

**Cost.** Up to two check-ins a day in each mailbox at home, for as long as that word is left. The stored key 792 in a box.
