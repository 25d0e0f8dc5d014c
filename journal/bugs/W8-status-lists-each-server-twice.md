# After a removal, `status` had two equal lines for each server

State: fixed

**Found by** using the real programs as an owner would.

**How it shows.** It looked as if somebody had added servers.

**Cause.** A removal moves the vault to a new place on each server, and the device keeps a connection to both.

**Fix.** `status` sums them up by address. `Status.Paths` still lists connections.

**Test.** `announcements.txt`.
