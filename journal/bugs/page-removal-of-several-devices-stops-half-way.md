# The page's removal of several devices stopped at the first failure

State: fixed

**Found by** a reading. A test of the page's server then reproduced it.

**How it showed.** If one of the ticked devices could not be removed, those after it stayed paired. A second try failed at the first device, which was removed already.

**Fix.** Each is tried, and the errors are given together. A device that is removed already is no error.

**Test.** `TestRemovingSeveralDevicesGoesOnPastOneThatFails` failed before.
