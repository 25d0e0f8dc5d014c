# `sync` could end between a direct link's start and its first answer

State: fixed

**Found by** one failure of `TestSyncWaitsForAConfiguredPeerThatIsSlowerThanTheMailbox` [on a busy machine](C1-three-tests-fail-in-a-stall.md), and a reading.

**How it showed.** With the NAS's packets half a second late, `Sync` returned nil without the NAS's edit in 5 runs of 10. Which of the two dials decides it.

**Cause.** `finishRound` waited for the link, and then for a fixed 200 ms. By then the scheduler had given the peer up as away, so it waited for no answer to its greeting.

**Fix.** The scheduler waits up to 5 s for the first answer on a new direct link, while a peer has not answered. A configured address counts as unlinked until the scheduler has been told
of its link, and `finishRound` looks at both under one lock. The fixed pause is gone.

**A wrong guess.** I first gave the laptop an edit too, so that the round would need a whole round trip. That hid the fault: a device with a local-only edit waits longer.

**Test.** The same test, with a single `Sync` again.

**Changed tests.** It runs once with each device dialling. The NAS's QUIC packets are 500 ms late, not 150, and its knocks are not delayed, so the 2 s allowed for a knock are not part of it.

**Cost.** A `sync` takes up to 5 s longer if a link is made to a device that then says nothing, such as a removed one.
