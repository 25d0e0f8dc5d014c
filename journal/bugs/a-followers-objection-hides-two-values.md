# A follower's objection can hide two of the owner's values

State: open

**Found by** a model tester, on the real programs.

**How it shows.** The mover has not heard of a removal that its follower made. Once the follower's held values are accepted, an owner's attachment that the removed device had replaced is removed, and an older password shows over a newer one, in a conflict. Release 0.6.0 did neither.

**Cause,** by a reading. `object` dates the owner's old value anew, and looks for the owner's write only in fields.

**Fix.** None was tried. One idea: keep the original's date, and take attachments too.

**Test.** `TestAFollowersObjectionKeepsTheOwnersAttachment`, expected to fail.
