# A slip in a path made a second record, in the words of a change

State: fixed

**Found by** using the real programs as an owner would.

**How it shows.** `generate Work/Github` beside `Work/GitHub` said "saved", and the real record kept the dead password.

**Cause.** A save did not look whether the record existed.

**Fix.** `set`, `generate` and `edit` say "created" or "changed". A new record names the near ones, other than those that differ only in digits. Refusing was not chosen: two records may have near names on purpose, and scripts make them.

**Test.** `saving.txt`.
