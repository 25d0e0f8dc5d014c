# A held attachment was given up while its folder was handing it over

State: fixed

**Found by** a model tester (a record under load): `held-attachment-is-dropped-after-two-rejoins`.

**How it showed.** After a recovery, a tablet was paired again with a phone's edit and part of its file, and then the phone with all of it. The file was listed as held.
`held accept` failed on the tablet at once, and on every device once the attics had expired.

**Cause.** The tablet's checkpoint left the file out as lost. When the phone handed over it could not use that checkpoint yet, and the history still named the chunks, so it wrote nothing to keep them.
The rule that brings back an attachment which has turned up looked only at checkpoints over a removed device's edits, and this held value was a paired device's copy.

**Fix.** Two parts. A hand-over names every held attachment that it brings, in an edit of its own, whatever the history says at that moment. That needs no later unlocking.
And any unlocked device with held values checks whether it has an attachment that its checkpoints leave out.

**Wrong guess.** My first scenario passed without the fix: on a fast link the phone has the snapshot before it hands over.

**Test.** The scenario `held-copy-whose-attachment-comes-later`, which failed in 6 of 6 seeds.

**Cost.** One small edit for each hand-over with held attachments. While values are held, upkeep on an unlocked device merges the records and lists their attachments. Not measured.
