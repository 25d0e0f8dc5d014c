# `devices retire` on 0.8.0 waits for ever for an upgraded heir, beside a lost attachment

State: open

**Found by** a model tester, on the real programs, after [the fix for `retire`](retire-waits-beside-a-lost-attachment.md), which brought it.

**How it shows.** The desk is upgraded, and the laptop has 0.8.0.

1. A phone attaches 30 MB, and syncs for 5 s. The desk syncs for 4 s, removes the attachment, and removes the phone. Both that remain lack the file.
2. The desk runs an unlocked daemon, and the laptop runs `devices retire`.

The desk never signs, and says that it "lacks parts of attachments or of history (52)". The laptop refuses saves meanwhile, and nothing tells the owner to upgrade it. An heir of 0.8.0 signs, and so does a new one once the laptop is upgraded. The changelog has that step.

**Cause,** by reading. A request of 0.8.0 lists no gaps, and `inventoryIn` takes it as complete.

**Suggested fix,** not tried. Refusing is safe, so say "upgrade that device" when its stated release is older.

**Beside it,** also with 0.8.0 alone: `retire` first refuses as "the only one that could undo some purges", and `log` shows `possible-purge`, though nothing was purged. It does not if the file had arrived. Not traced.

**Test.** None.
