# `history --field` said "not found" of a field that is in doubt

State: fixed

**Found by** a model tester (clients and connectors).

**How it showed.** It exited 6 where `get` exits 7. The one-time code of the page and of `mobile` did the same.

**Cause.** Only `get` added the record's doubts to that error.

**Fix.** All three use `ops.InDoubt`.

**Test.** `short_copies.txt`, for `history`.

**Cost.** None.
