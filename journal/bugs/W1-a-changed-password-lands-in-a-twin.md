# A slip in a path made a second record, in the words of a change

State: fixed

**Found by** using the real programs as an owner would.

**How it shows.** `generate Work/Github` beside `Work/GitHub` said "saved", and the real record kept the dead password.

**Cause.** A save did not look whether the record existed.

**Fix.** `set`, `generate` and `edit` say "created" or "changed". A new record names the near ones, other than those that differ only in digits. Refusing was not chosen: two records may have near names on purpose, and scripts make them.

The first fix left the same slip in a field: `set bank --field Password` said "changed", and `get bank` gave the dead password. A new field now names the near ones, among those of the record and the five usual ones.

**Cost.** With 30,000 records and a daemon, a `set` that makes a record took 8 to 12 ms longer than one that changes it (means of 50, on an overloaded machine). Listing all paths in the command, which was tried first, took 32 ms longer.

**Test.** `saving.txt`.
