# After a second removal or a renewal, one bad mailbox cuts off an idle daemon

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A vault has had a removal, and two devices share no relay or direct link. The laptop cannot reach the first mailbox at home, and runs `renew`, or `devices remove` with no daemon. After 180 s the NAS has neither that change nor the next password, though two mailboxes work. A `sync` on the NAS ends it.

**Cause,** by a reading. `routes.New` maps only the newest place and home, and not the place where peers that have not confirmed still are. An idle device watches only the first mailbox at home.

**Fix.** None was tried. One idea: leave word at the previous place until each peer has confirmed.

**Test.** `known/renewal-strands-an-idle-device`, expected to fail.
