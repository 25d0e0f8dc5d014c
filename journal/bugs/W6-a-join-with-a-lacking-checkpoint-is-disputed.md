# An honest join of two checkpoints raises `disputed` in a vault from version 1

State: fixed

**Found by** the simulator. The scenario `upgrade-cut-tip-in-a-hole` had come to fail 12 seeds of 100. It was not run on the real programs.

**How it shows.** C has given up holes and written a checkpoint, while B has written one that lacks nothing. C joins the two. B finds that false, and accuses C.

**Cause,** by one trace. A join holds the values of version 1 that either checkpoint doubts, and the check allows for that if it starts from two checkpoints itself.
But it starts from none that lacks more than the one which it checks. So B merged only its own, saw no doubt, and made no allowance.

**Fix.** The check allows for doubt whenever the checkpoint joins two that are usable here. As with any such join, the values in doubt are then held until the owner accepts them.

**Test.** That scenario, which now passes 200 seeds of 200.
