# A follower's objection undid the owner's own passwords

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** One device removes a phone. Another, which has the phone's last edits, moves before it hears, and the remover follows. After `held accept --all`, an old password had replaced the owner's with no conflict, and records with the owner's passwords were in the trash.

**Cause.** A regression of the [fix for a removal that the first device had not heard of](a-move-drops-a-removal-that-the-mover-had-not-heard-of.md). The follower's held value replaced every current value of the field, and it offered to delete any record that it lacked if the phone had written the path.

**Fix.** It objects only where every current write is the removed device's, and offers a delete only if the record's whole history is. If that device had replaced a field's value which the owner saved and the follower never had, that value is offered.

**Cost.** A thief's value that is in conflict with the owner's stays so until the owner chooses. A record that the follower lacks keeps the thief's edits if another device has written to it. A follower that has purged a record's history cannot tell what it never had, and offers its own value.

**Test.** `TestAFollowersObjectionSparesTheOwnersValues`.
