# The page stayed at "starting" beside a running daemon

State: fixed

**Found by** a model, in a test under load.

**How it showed.** `TestThePageDoesNotStepInForADaemonThatStops` timed out once under load. An owner would meet it by running `ui` on an empty folder, then `init` and `daemon`, and then loading the page.

**Cause.** A tab's first request published "starting" over the "open" of a daemon that had just been found, which does not say so again.

**Fix.** News is now judged and published under one lock, and "starting" replaces only "new".

**Test.** `TestANewTabSeesADaemonThatACommandHasStarted` forces that order.
