# Four things still waited for a lost attachment that had been removed

State: fixed

**Found by** a model tester (the core's last fixes), in the change that [keeps a lost value and stops waiting for it](L3-an-old-word-gives-up-a-file-that-came-since.md). The first three came with that change, and were never released.

**Cause.** Such a chunk used to stop being missing. Now it stays missing for good, and each place that took "missing" for "to come" was wrong.

| How it showed | Fix | Test, which failed before |
|---|---|---|
| Every later `join` said "still lacks N pieces: keep the others" | Its last report has the count that `status` gives | `TestAJoinDoesNotCountALostAttachmentThatWasRemoved` |
| The device that had attached, restored or accepted the file called that edit local-only, and `sync` exited 4 until it could erase | An own edit counts as synced once the peer has all that is here, and the rest is unawaited. While the file is a present value it stays local-only | `TestAnOwnAttachmentThatWasLostAndRemovedIsNotLocalOnly` |
| Every bundle carried all attachments: 5 MB with no news, and now 2 kB | A peer that has said that it lacks nothing held here is sent none | `TestAPeerThatLacksOnlyALostAttachmentIsNotSentTheOthers` |
| With no daemon, `attachment rm` ended the wait only within ten minutes after a `sync` | The device writes that checkpoint right after its own edit, in touch or not. One that would give up a seal's pack or unread edits still needs every peer's word | the scenario `lost-attachment-removed-out-of-touch` |

The tester's five scripts pass on the real programs.

**Cost.** Two devices that each end such a wait while apart write two checkpoints, which one more then joins. No format changes.
