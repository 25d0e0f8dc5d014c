# A thief who removed other devices could still have history erased at once

State: fixed

**Found by** the simulator (`--thieves` 7101269, 7102227, 7104281 and 44983).

**How it showed.** A removed thief removed his remover and a third device. The last device then erased that third one's edit within seconds, although the remover lacked it.
In the other kind he purged a record while the owner changed it. The owner purged it too, and an older password showed until `undo --paper`.

**Cause.** For a week after a peer is unpaired, a device does not erase an edit that this peer may lack. It counted only edits that applied, and the thief can have one held by removing its author.
It also counted only the checkpoint's own set. An edit that crosses the checkpoint needs that set as its link to older values.

**Fix.** Both count now (`replica/misled.go`). A held edit counts only if its author is one of several peers that were removed, so that a purge after the ordinary removal of a lost phone is erased as soon as before.

**Failed try.** Counting the held edits of suspended devices too failed `held-attachment-turns-up` and `attachment-of-an-approved-device`, where the owner's removal suspends the author.

**Tests.** `thief-removes-an-edits-author` and `link-to-a-purged-value-is-kept`, which failed 14 and 12 of 20 seeds.

**Cost.** In the week after a removal, a purge that crosses a third device's edit takes its seven days to be erased there. One more field in the stored state.
