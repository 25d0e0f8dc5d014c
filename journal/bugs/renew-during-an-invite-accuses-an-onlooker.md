# A `renew` during an `invite` paired a device whose `join` failed

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The inviting device listed the newcomer as paired. The newcomer said that someone else had seen the code, and kept nothing.

**Cause.** A code is derived from the sponsor's keys, and the admission was signed by the new ones.

**Fix.** The sponsor checks, in the step that would sign, that it still has the code's keys. If not, both sides are told to invite again.

**Test.** `TestARenewalEndsAnOpenInvitation`.

**Cost.** None.
