# A remover, or a recovery, did not read every site, and a lost device's left edit was dropped

State: fixed

**Found by** model testers, on the real programs. In each case every `sync` exited 0, and nothing warned.

| How it showed | Cause |
|---|---|
| The lost laptop had offered the vault's only server | Only offers in force were read, and its own had ended with its removal |
| The edit was left in anchors, on an edition that the remover had skipped | Only the six were read |
| A recovery read only its backup's edition | The duty was forgotten before the new edition came |
| Two of three mailboxes had lost their data, and the third was away | Any mailbox that answered counted as read |
| The backup was from before `servers set`, or before new anchors | An author leaves edits where its peers are, and a backup is no peer |

**Fix.** The sweep takes its places from [the one list of sites](../one-list-of-sites.md), which notes where a peer was as it goes. A mailbox that has gone back does not count until all have been read.
The old servers' slots carry the later `servers` acts, and state their writer's edition. A recovered or restored device reads the site at home of each such act, up to eight. Any sweep is unfinished until it has an edition as late, and asks for one.

**What failed on the way.** The first version asked the roster whether the lost device's offer counts. A removal lists only acts of membership, so it never did: the server was read if it was up, and not missed if it was down.
The tests had it up. The simulator's `--left` found that in two of its first 400 seeds.

A model tester then lost an edit by a backup, `renew`, `servers set` and the loss of every device. The only word of the new servers was in copies that the paper key had to open, and what those named was dropped with the sweep that the second recovery replaced.
It is now kept, and those writers do not yet count as read. So the paper key is needed once more, for the copies from the new servers. The scenario `the-paper-key-follows-a-copy-to-later-servers` failed before.

**Tests.** `TestARemoverReadsEverySite`, `TestARemoverNeedsTheOnlyServerThatTheLostDeviceOffered`, `TestALostDevicesEditionOutlastsLaterOnes`, `TestEmptiedMailboxesDoNotSpeakForALostDevice` and `TestTooManySitesAreADoubt` failed before. So did the scenarios `a-recovery-follows-a-later-list` and `a-recovery-awaits-the-writers-edition`, which are from `--left`.

**Cost.** If the only server went with the lost device, `sync` fails until the week is over or the owner gives those edits up.
A thief's slot can make a recovered or restored device connect to his mailbox, which then sees its address and the box's name at home.

**What is left.** If the old servers are gone, nothing tells a recovery of the new ones, and it has only the doubt. Two recoveries of one backup, in a vault whose only server the first has put out, do not hear of each other.
