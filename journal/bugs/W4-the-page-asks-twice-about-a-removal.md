# The page asked twice about one removal

State: fixed

**Found by** the model that wrote the page.

**How it showed.** Review had a notice and a question for another device's removal. "It was me" on the notice confirmed nothing.

**Cause.** The page listed changes of membership and unconfirmed removals apart.

**Fix.** The question stands for the notice, and confirming acknowledges both. They are matched by their devices and their words, so that a pairing of the same two devices still shows.

**What remains.** A removal that is worded otherwise, as that of a renewed device's old keys, keeps its notice.

**Test.** The step `confirmOnTheDesktop` of `TestThePageFromFirstUseToLast`.
