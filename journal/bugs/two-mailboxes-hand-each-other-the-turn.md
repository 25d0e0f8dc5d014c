# Two mailboxes hand each other the turn for attachments

State: fixed

**Found by** a trial that left no attachments for a device in a drawer. `synced-beside-a-removed-copy` then failed in 4 seeds of 30, with over 30,000 events in ten seconds.

**A wrong guess.** It was first read as a loop of check-ins, in answer to a removed device's slot. The traces end with no message at all: the device woke itself without end.

**Cause.** One mailbox at a time has the turn for attachments. A mailbox that held a part gave the turn to one that lacked it, whose own review left that part out. That one ended its turn with nothing noted, which had all mailboxes reviewed again. The same had been mended before for mailboxes that differ in room, as a special case. No way was found to bring it about without the trial.

**Fix.** A turn counts as taken for all the parts that it was given for (`upload/attach.go`). With the trial's rule laid over today's code, 4 seeds of 30 failed without the fix, and none with it.

**Test.** `TestAMailboxIsNotGivenTheTurnAgainForPartsThatItLeftOut`.
