# A follower's objection can hide two of the owner's values

State: fixed

**Found by** a model tester, on the real programs.

**How it shows.** The mover has not heard of a removal that its follower made. Once the follower's held values are accepted, an owner's attachment that the removed device had replaced is removed, and an older password shows over a newer one, in a conflict. Release 0.6.0 did neither.

**Cause.** `object` dated the owner's old value anew, and looked for the owner's write only in fields, since a follower may lack an attachment's chunks.

**Fix.** It offers the write itself, with its date, and ranks it by that beside the follower's. An attachment needs no chunks from the follower, since the new vault has them. A value that the follower brings anyway replaces the thief's directly, and is not offered twice.

**Cost.** None.

**Tests.** `TestAFollowersObjectionKeepsTheOwnersAttachment` and `TestAFollowersObjectionShowsTheOwnersNewerPassword`, which failed before.
