# A new address got a password that had crossed it

State: fixed

**Found by** a random test of imports, in 46 of 1,000 histories that had only edits.

**How it showed.** One device added `url2`, and another changed the password. The new site was then given the new password, with no mark.

**Cause.** Writes to different fields all apply, and only conflicts were marked.

**Fix.** [Such a pair is marked](../items-kept-whole.md#edits-that-cross). A browser asks, git is given nothing, the autofill copy leaves the login out, and other exports name it. Saving either value again ends that.

**Tests.** `TestASiteIsAskedAboutASecretThatWasSavedWithoutSightOfIt`, the kinds of `TestNoSecretGoesWhereItNeverWas` that are apart, and the transcript `no_wrong_secret`.

**Cost.** A look-up and an export read the history of each login that has been edited. That was not timed.
