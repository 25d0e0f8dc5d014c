# A browser's update lost its user name

State: fixed

**Found by** a model tester (clients and connectors), on the real programs.

**How it showed.** A page was given ann's login. The record then became bob's. The page saved ann's new password, which was offered only under bob's name. A page that changed the name and changed it back saved nothing the second time.

**Cause.** The name was compared only with what the page was given, and a password was paired with the shown name unless names conflicted.

**Fix.** A password is offered with the name that its writer had. If name and password have both changed, the update writes both. A field that a page has changed no longer counts as given.
If only the name has changed elsewhere, it stays: the page did not edit it.

**Test.** `TestAnUpdateKeepsItsNameIfTheRecordHasBecomeAnotherLogin`, `TestAPageCanGoBackToTheNameThatItWasGiven`.

**Cost.** None known.
