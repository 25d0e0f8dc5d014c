# New keys beside nearly full mailboxes put left edits out of reach

State: open

**Found by** a model tester, on the real programs of 0.8.0. Not run again since.

**How it shows.** Three devices take turns on three mailboxes and a relay. Each mailbox has a disk of 128 MiB.

1. The laptop changes a password and syncs. The edit is called left.
2. Other files leave 12 MiB free on each disk, and each mailbox logs "full or nearly so".
3. The laptop runs `renew`, and saves another password.
4. The laptop and the NAS sync in turn, three times.

The NAS has neither password, though the first is still in the mailboxes. Both sides warn, with exit 4 and 7. Without `renew`, both passwords come.
Seen twice: after `devices remove` on such mailboxes edits pass, but no `sync` calls them left.

**Cause,** partly a guess. The renewal travels in the head, so the reader stops reading the old slot as a peer's. The new slot's pages are refused: the new place counts as a new vault, and at home one part over `lastEditSize` sets the room for all of a check-in's parts to zero (`bringsOnly`, `mailbox/reserve.go`). `orphans.go` takes the old slot's edits only by hashes from the new statement, and those lead through the refused page.

**Suggested fix,** not tried. Let the renewal's cut vouch for the old slot's edits. Give acts and key grants the reserve that small edits have.

**Test.** None.
