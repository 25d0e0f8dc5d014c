# H1. An absent device takes all the room in each deposit

State: fixed

**Found by** three model testers (sizes, load and the core), in six cases: `absent-device-blocks-passwords`, `-crowds-out-attachments`, `-stalls-large-attachment`, `-starves-attachments`, `dormant-device-starves-mailbox-peer` and `attachment-is-not-deposited-after-renew`.

**How it showed.** A tablet lies in a drawer, lacking a few MB. A laptop and a phone that sync every day by mailbox never exchange a password, or a file of 2 kB.

**Cause.** A plan ranked the peers, listed all that the first one lacked, and cut the list at the quota. A plan has no memory, so every deposit was the same. The rank ("who lacks least") was meant to let today's edit through,
but an absent device can lack least in revisions and most in bytes. The simulator never saw it, since `settle` has every device online at once.

Separately, only the attachments of the device's present identity were deposited unasked.

**Fix.** Each peer has one queue, in the order in which it can use the parts. The queue that has had least, in bytes or in parts, goes next. A part that several lack is taken once.
Attachments go unasked if the edit was written on this device, or its author is no longer paired.

I did not rank absent peers last, as one report suggested. It needs memory of who came after which deposit, and a wrong guess starves again. An even share cannot.

**What the new test then found.** `file-is-deposited-after-renewal` still failed 1 seed of 10. The file went to whichever mailbox answered first, and that was a stand-in at the old place, which the reader never opened.
Having been put in one mailbox, it was spared the others. Only a usual mailbox at the current place now spares the others. 200 seeds of 200 pass.

**Tests.** `absent-peer-leaves-room`, `absent-peers-snapshot-leaves-room` and `file-is-deposited-after-renewal`. Each fails 10 of 10 seeds at 49c67af.

**Cost.** While an absent peer lacks more than its share, a backlog larger than the other's share takes more turns than the whole quota would need: the case's 50 MiB took 6.
An attachment may be uploaded to several mailboxes while the usual ones are down, or a peer has not confirmed a removal. No format changed.

## What followed

- **My second fix spun.** A stand-in that had finished asked every mailbox to look again, each time it was looked at. With two plans that differed, they did that for ever without a message. Other models' sweeps found it as `silence`
  in about 1 seed of 250 (695 and 938; with `--upgrades` 208, 454, 760 and 844), after my 800 seeds had passed. It now asks only when it has a new part to its name.
- **A model tester (the core under load) found one more starvation**, in `fortnightly-device-never-catches-up`. If a peer's last letter wanted any chunk, only the pieces of a snapshot that it named were deposited. That letter can be older than the checkpoint,
  so a phone that synced every ten days never got an edit again. All pieces now go, from the first one wanted. `old-wants-hide-no-snapshot` fails 20 of 20 seeds on 49c67af.
