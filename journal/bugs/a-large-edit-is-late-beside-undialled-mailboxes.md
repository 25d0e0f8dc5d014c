# A large edit is late beside mailboxes that answer datagrams and take no connection

State: fixed

**Found by** a model tester, with the real programs in network namespaces. 0.7.0 has it too: 33 and 34 s, in 18 trials.

**How it shows.** Two daemons share no relay, and only one mailbox to which both can connect. The others answer their datagrams, directly or through a gateway, but a firewall drops the connections.
An import of 1,500 logins then took from 31 s to over 90, in 24 trials of 160. That breaks promise 5. Nothing is lost, and the edit stays local-only meanwhile.
A device without UDP meets this whenever its gateways reach mailboxes that it cannot. With one small edit in its place, all 72 trials were in time.

**Cause,** by a reading and the devices' logs. A failed dial marks a mailbox as failing, but the next answer by datagram clears that. So its stand-ins come and go, and so does the depth that peers are asked to follow.
The path's pause is forgotten with it, so uploads go to the same mailboxes again, 5 s at a time. And a reader that is fetching writes no statement.

**Tried.** [Remembering that a range has waited 5 s for a dial](../../lab/trials/pass-over-undialled-mailboxes.patch), and then using all six mailboxes, with that one last for uploads. Each row is 12 runs on a virtual clock, in which five mailboxes cannot be dialled.

| Who cannot dial them | Runs over 30 s, before | With the patch |
|---|--:|--:|
| The author | 9 | 0, each at 18 s |
| The reader | 4 | 3 |
| Each some, in four patterns | 24 of 48 | 13 of 48 |

It mends the author's side alone, and was not tried in a crowd, where more mailboxes mean more dials. So it was not taken. The reader should probably pass over such a source too, and say its depth while it fetches.

**Fix.** [The search for a path](../paths-are-judged-by-delivery.md), which was built for liars. A reader that gets nothing probes each mailbox, and states its depth while it fetches.
On the virtual clock the slowest of 12 vaults now takes 12 to 13 s, whichever side cannot dial. The patterns in which each side cannot dial some, and the tester's trials on the real programs, were not run again.

**Test.** `TestALargeEditPassesMailboxesThatAnswerOnlyDatagrams`, for each side.
