# Six faults that the manual had filed as limits

State: open

**Found by** a model's reading of the manual's "limits that no design removes" against [the promises](C3-the-manual-contradicts-itself.md). Each has a design that would remove it, so each is a fault.
None loses an edit. The first four were then shown in the simulator, each in 20 seeds of 20, and in none without its trigger. The real programs have not been tried.

| | How it shows | Cause | What would remove it |
|---|---|---|---|
| 1 | **Fixed.** A device showed the password before a removed device's last one, with a warning, although the remover had seen that edit | The removal came without the history that leads to its cut | The removal now [proves its cut](../exact-cuts.md#proving-a-cut) |
| 2 | **Fixed.** A recovery from a backup that is older than a removal reaches the other devices up to six hours late, though two of its mailboxes are honest. Until then they go on as if paired | Both relays and the first mailbox at home withhold, and the other two are read only on a visit | Keeping those two open, at [two more connections](../beyond-peers.md#a-recovery-and-the-first-address) for each device |
| 3 | A disk that is put back to before a change of servers catches up as much as six hours late, though its old servers are up | The deposit that tells of the new list is gone from the old mailboxes, or the later lists pass 32 KiB. Peers write it again only on a visit | Staying connected to an old mailbox, at a connection for each earlier list |
| 4 | **Fixed.** With the box at home full, a device that slept through a removal is reached only by relay, directly or by bundle, for up to seven days. A removed device can fill it | A box has 64 slots, and he knows its name | Word of the removal at an address that only the remover and the sleeper can derive |
| 5 | Two devices that are both away, and that a thief has each given over 256 branches, cannot merge until one is paired again | A statement lists every tip, and that list is bounded | [Naming tips by a digest](../beyond-peers.md#left-as-it-was) |
| 6 | **Fixed.** Two paired devices that have never heard of each other do not meet by servers, if each has over about 30 renewals that the other lacks. A third device joins them | [Credentials](W2-strangers-never-meet.md) have a bounded size | Paging them, as a chain of admissions is |

The second, [fourth](a-removed-device-fills-the-box-at-home.md) and [sixth](W2-two-very-long-chains-never-meet.md) were fixed as their last column says. [Word of a removal](../word-of-a-removal.md) has the costs.

**Left.** The third would keep every device on servers that its owner has given up, and an idle device has 15 kB an hour of its budget left, which is about two mailboxes. The fifth changes the form of a statement, and was not built.

**Tried for the third.** One mailbox of each earlier list stayed on standby, while fewer than ten paths were open (`lab/trials/watch-earlier-lists.patch`). The script then passed 4 seeds of 4.
But `new-server-list` and two more scenarios demand that a vault leaves its old servers, and failed. A full list has no room for it either. It was not kept.
A peer that does leave them gets no byte from the restored disk, so it cannot know when to go back.

**Tests.** The scenarios `old-password-ahead-of-a-cut` and `recovery-behind-a-liar-at-home` for the first two. The third is `known/restored-to-an-earlier-list-waits`, which passes when given seven hours.
The fifth is `TestTwoStolenDevicesCannotSplitTheOthersByBranching`, with 257 branches on each side; 255 pass. One stolen device passes on another's branches there.
