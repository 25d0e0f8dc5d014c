# `sync` gives a wrong date for left edits

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After an upgrade from 0.7.0, or with a clock that had gone back, `sync` said "until 1970-01-07". And beside a supplier whose clock was nine hours fast, it named a date nine hours after the edit's parents had expired.

**Causes.** An attachment whose upload had no date counted as uploaded at time zero. Pages without a date were sent again, but attachments were not. And a peer's date was taken as it stood, unless its head was still in the future when it was read.

**Fix.** An undated attachment goes again, whole, like an old page. Until then `sync` says that the attachments wait.
A peer's head says how long its pages had left, and echoes a statement of the reader's, after which it was written. The sum is a date by the reader's own clock that cannot be too late. Every use of a peer's deposit goes by that one. Only the choice between two suppliers still compares their own dates, since both must reach the same answer.

| Other option | Why not, by reasoning |
|---|---|
| The mailbox gives each part's remaining life | Exact, but it changes the servers' protocol |
| Trust a clock that was right at the last live contact | The tester's clock went wrong after that |
| Allow for a day's error | A clock can be further off |

**What failed on the way.** Attachments and pages in one list made the list too large for a check-in, and the pages were then forgotten.

**Tests.** `an-undated-attachment-is-left-again` and `supplier-has-a-fast-clock` each failed 3 seeds of 3 before.

**Cost.** The date is early by as long as the supplier had not heard from the saver. If that leaves under half a week, the saver uploads the backlog itself (`supplier-has-not-heard-from-the-saver`).
