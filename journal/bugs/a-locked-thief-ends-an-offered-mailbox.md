# A locked thief can end the use of a server that his device had offered

State: open

**Found by** two model testers, on the real programs. The security page promises that a locked thief cannot move the vault off a mailbox.

**How it shows.** A device has offered a mailbox on another machine by `servers own`. With no passphrase, `servers own --none` there makes every device leave it. If it is the only one, edits stop.

**Cause.** An offer is signed with the link key, so that a locked daemon can serve.

**So far.** The end of an offer is now announced on every device. Not tried: keeping the last offer as a last resort until the owner has answered that notice.

**Test.** None.
