# A crossed restore could list an old password first

State: fixed

No release had it.

**Found by** a test that failed in 8 of 60 runs, on a clock that stands still.

**How it showed.** A record that is restored while another device purges it comes back with no current value. The owner restores the first in its history, and gets an older password.

**Cause.** Reserves are ordered by their dates alone. Two saves in one millisecond tied, and a clock that had gone back reversed them.

**Fix.** A restore dates each reserve before that of the value which replaced it. An old value's date can thus be earlier than it was. Reserves that an earlier release wrote keep their dates, and so their order.

**Test.** `TestTheLastValueIsListedFirstAfterACrossedRestoreWhateverTheClocksSaid`, which failed before.
