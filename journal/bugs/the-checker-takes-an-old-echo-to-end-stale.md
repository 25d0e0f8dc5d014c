# The lab's checker took an old echo to end `stale`

State: fixed

**Found by** a large run of the lab, whose record was not at hand.

**How it showed.** Four devices of 672 "did not flag `stale`". Each had flagged that peer before. The peer had come and gone while the device slept, and the clocks then moved on by years.

**Cause.** The product ends the warning only for an echo of a recent statement. If the clocks also moved while the device slept, the peer can echo only an old one, so the warning stands and is not raised anew. The checker took any recent statement of the peer's to end it. That the run had such a move is inferred: without one, the product does warn again.

**Fix.** The checker dates a peer's word by the last moment at which the device itself could be heard before it.

**Test.** The checker's story "a warning that stands since the peer could echo nothing recent". `TestAPeerThatCameAndWentStaysStaleUntilItEchoesSomethingRecent` shows what the product does.

**Cost.** None.
