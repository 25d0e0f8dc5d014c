# One wrong length kept a salvage from saying that nothing was missing

State: fixed

**Found by** a model, from `TestOneWrongByteCostsNothing`, which failed 3 runs of 10.

**How it showed.** One bit made a key's length 15 for 11. The store was rebuilt with every edit, but the alarm did not say "Nothing is missing".

**Cause.** A checksum does not show where a key ends. Beside the true entry, the carver could take the same bytes with a longer key, since any word and eight more bytes passed for one. The tally then had an entry too many.
The wrong byte was seen in a failing run, and the rest is by a reading.

**Fix.** Only the words that do come before an ID may.

**Test.** `TestAKeyThatRunsIntoItsValueIsNoEntry`. The first test then passed 36 runs of 36.
