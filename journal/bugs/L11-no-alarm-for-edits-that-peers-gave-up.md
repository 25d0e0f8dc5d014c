# A device that had erased too early raised no alarm, if its peers had already given the edits up

State: fixed

**Found by** the simulator, `--tangles --midway` seed 65000522. It was not tried on the real programs.

**How it showed.** Under an earlier release, a suspended device erases its own new password to a removed device's purge. It is upgraded and approved. Every device then shows the password before it.
The new one is only in that device's attic, and nothing tells the owner to run `undo --paper` there before the attic expires.

**Cause.** `contested` was raised only for holes. If one read brought the approval and a checkpoint that had given the edits up, they were never holes.

**Fix.** The alarm is also raised if the checkpoints in use do without one that this device had erased to. That restarts the attic's 30 days, as before.

**What is left.** This raises only a device's first such alarm. Otherwise edits that are gone for good would raise it again after each `undo --paper`.
That was not reproduced: in a second such story, and in this one with an ended alarm put in first (40 seeds), the alarm came all the same. In the one trace read, the removal came ahead of the checkpoint.
One alarm for each checkpoint was built, and left out for lack of a test that needs it.

**Test.** The scenario `erased-early-and-already-given-up` failed 8 seeds of 20, and now passes 20.
