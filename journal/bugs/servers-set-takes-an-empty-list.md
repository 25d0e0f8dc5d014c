# `servers set` took an empty list unasked

State: fixed

**Found by** a model, in the code.

**How it showed.** Every device then left its servers.

**Cause.** An empty list is valid.

**Fix.** At a terminal it asks first. A script is not asked.

**Test.** `TestAnEmptyServerListIsAskedAbout`.

**Cost.** None.
