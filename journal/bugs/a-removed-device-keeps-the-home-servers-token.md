# A removed device can still use the server of `daemon --serve`

State: open

**Found by** a model tester.

**How it shows.** Start `daemon --serve`, and pair a tablet. Remove the tablet, and restart the daemon. `servers own --json` on the tablet still gives a list with the token. A new vault that is made with that list can deposit on the server. It can use up the disk or the bandwidth, and reads nothing.

**Cause.** `homeserver` makes one token, for good.

**Why it is open,** by a reading; nothing was built. Devices learn of a new token only through this server. So the old one must stay until each has confirmed the new offer, and even then a restored or recovered device, which knows only the old one, is cut off until it is on the same network. A token for each device would avoid that, and changes the offer's format.

**Test.** `TestARemovalChangesTheHomeServersToken` is expected to fail.
