# A keeper that was restored by the manual ended its anchors for good

State: fixed

**Found by** a model that followed the manual on the real programs. The servers' ages were set back in `pool.json`, in place of a week's wait.

**How it showed.** The keeper started on an older `pool.json`, with the latest edition beside it. Its first edition ended all three anchors, which were running and had joined after the backup. A mailbox can be an anchor only once, so the pool had none again, also a week later.
It also dropped every later server until that had registered again, and listed old addresses and a convicted mailbox.

**Cause.** It took the serial and the anchors' entries from the edition, but the members from the backup. An anchor that is no member is ended.

**Fix.** The edition says who the members are, where, and in what state. The backup adds only their ages and sizes. To spare just the anchors would have left the rest undone.
A server that the backup lacks is on probation again, since no edition has its age. A mailbox that was convicted since is left out, but may register again, until a device sends the proof anew.

**Test.** `TestARestoredKeeperGoesOnFromTheEditionThatItIsGiven` failed before.
