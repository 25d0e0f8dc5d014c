# Two updates of one login from the browser conflict with each other

State: fixed

**How it showed.** A page saves a new password, and then a corrected one, with no lookup between. Both were kept, as a conflict.

**Cause.** Each update was saved against the version that the page had been given, so the second had not seen the first.

**Fix.** After a save, the host looks the login up. If its name and password are just what the page has sent, with no conflict, that version counts as given.
If another edit has changed either, the page has not seen it, and its further updates are still conflicts.

**Tests.** `TestAnUpdateReplacesThePagesOwnEarlierOne` failed before the fix. `TestASecondUpdateLeavesANameThatThePageHasNotSeen` holds the other side.
