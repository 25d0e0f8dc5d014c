# H4. `join` gave up on a sponsor that was there

State: fixed

**Found by** a model tester (pairing), in `join-gives-up-on-live-sponsor`. It came with the fix that made `join` fail when attachments are missing. 49c67af passes.

**How it showed.** With no fault, 12 of 16 joins to a well-used vault through one mailbox failed within a second, with "the inviting device stopped". `invite` went on waiting.

**Cause.** A trace of each request showed three things.

1. A newcomer asks for chunks while pages still come. The first pages named ten chunks that the sponsor no longer held, and that later pages made needless. The empty answer put the source aside for half a second. Meanwhile 55 more came to be missing, for which it had never been asked. Small test vaults send their history in one page.
2. The round did not wait for that half second, so the device was idle.
3. `join` took an idle device for a sponsor that had left.

**Fix.** An empty answer counts only for the chunks that were missing when it was asked for (`schedule/fetch/source.go`, `excuse`). A hurried round, as in `sync`, waits for the next request to a peer that has answered and holds missing chunks.
At a pause with chunks still due, `join` starts such a round, and fails only if that brings nothing. It says that the sponsor stopped only if that did not answer either.

**Tests.** `core/emptyanswer_test.go` has one test for each of the first two, and each fails without its part. The first draft of one passed without the fix, because the rig's edits move the clock past the wait.
The further round of `join` has no test of its own. `TestJoinFailsIfTheSponsorLeavesBeforeItHasSentTheAttachments` shows that it ends.

**Cost.** Up to four more requests for each new attachment, to a peer that claims chunks and gives none. `sync` waits up to 3.5 s for such a peer, by the timers. A `join` whose sponsor has left fails one or two rounds later. None of this was measured. No format changed.
