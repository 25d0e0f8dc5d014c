# H1. Small attachments take many syncs

State: fixed

**Found by** a model tester (load), in `small-attachments-take-many-syncs`.

**How it showed.** 600 files of 500 bytes took many round trips through a mailbox, where the guide says three syncs.

**Cause.** A slot has 256 parts, and each chunk took one. After the first lot only 64 were asked for at a time.

**Fix** (`exchange/pack.go`). After the first 128, small chunks share parts, up to 4,096 in a deposit. The offer names each, so a reader knows without memory whether it needs a pack. [H3](H3-wanted-chunks-stop-at-64.md) lets it ask for more than 64.
No device needs to know another's release: 49c67af passes over an item of an unknown kind, and what it asks for always goes singly.

**Test.** The scenario `small-attachments-in-three-turns` (5 of 5 seeds fail without the fix) and `FuzzUnpack`. With 49c67af's real program on one side, the 600 files crossed in 19 syncs when it read and 17 when it wrote.

**Cost.** A new kind of item, and 9 bytes of the head for each packed chunk. A reader on 49c67af gets 128 in the first lot, not about 215.

## A large snapshot

A model tester (mail) then showed, in `large-snapshot-starves-fortnightly-phone`, that a snapshot of over 216 pieces filled the slot ahead of the revisions. Its pieces now go in packs too. A reader fetches a whole pack for one piece that it lacks.
**Test.** The scenario `large-snapshot-in-one-turn`: 2 of 2 seeds fail without the fix.
