# One inventory guards every step that destroys

## The problem

`backup --force`, `export --force`, the rotation, a retiring device and its heir each had their own conditions for whether a copy of the vault may go. Model testers found two that were wrong in opposite ways.
A label [left out lost attachments](bugs/force-destroys-the-last-copy-of-an-attachment.md), because it asked a measure of progress. An heir [counted one](bugs/retire-waits-beside-a-lost-attachment.md) that the leaver lacked too.

## The options

The counts are failing seeds of the 150 in `TestNoStepDestroysTheLastCopyOfAChunk`. It draws attachments, rot, lost devices, giving up and checkpoints, and judges each step by the bytes on the disks.

| Option | Result |
|---|---|
| As in 0.8.0 | 10 replace a backup that has more |
| Count every missing chunk, in the digest alone | No loss, but 34 heirs never sign. A digest can only be equal or not |
| List the chunks that a copy has | Not built: up to 262,144 names in each label and request |
| **List the chunks that it lacks** | None fails. The list is empty in a sound vault |

## The choice

`recovery.Inventory` has the frontier, what is missing under it, and the edits that are carried outside it. `Auditor.Lost(going, staying)` says what may go, and a step goes ahead only if that is nothing.

- A list has at most 4,096 names. Beyond that only equal digests prove anything.
- A label of 0.8.0 may hide gaps. So it is believed about the file that goes, but never stands in for another. The first pass after the upgrade therefore writes one new backup.
- A chunk that the staying copy lacks counts even if the other is too old to know of it. That error keeps a file.
- An heir leaves out the chunks that only purged values name. A leaver that joined from a checkpoint never knew of those, could not list them, and would wait for ever. Its request names each that it does keep.
- Keys and unread mailboxes are not in a file's label: its grants are in the frontier, and it reads no mailboxes. Leaver and heir check those beside the inventory.

## A wrong guess

The random check at first retired no device beside a lost chunk. Its devices never sent the letter that lists their wants, so each leaver saw local-only edits. The test now fails unless some seed gets that far.
