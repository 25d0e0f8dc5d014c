# A recovery's `sync` succeeded on mailboxes that the vault had left

State: fixed

**Found by** the simulator's `--left`, and for the first row by reading what it found. None was run on the real programs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The first `sync` ended on the backup's edition | The backup has the time of its writer's next fetch | A recovery asks at once | `TestARecoveryAsksForTheLatestEditionAtOnce` |
| A device was recovered beside the others, which had since taken an edition with other mailboxes | Their old slots spoke for them | A slot that states a later edition, and does not know this device, speaks for nobody | the scenario `a-recovery-beside-others-trails-their-edition` |
| The backup was from before a publisher's list. That had the same mailboxes, and its next edition had others | Word of a new list goes only into mailboxes that the list lacks, and the next visit was six hours on | An edition that drops such a mailbox makes a visit due | the scenario `a-recovery-hears-of-a-later-edition` |

Each test failed before, the second in 8 of 20 seeds.

**What is left,** by reading. If the publisher is out of reach, no server hands on editions, and no slot in the old mailboxes states the later one, the `sync` still succeeds. The edit comes if the edition does within the week.
A script for that did not fail, since the devices had left word. A doubt until one fetch has succeeded would close it, but the simulator fetches none.
