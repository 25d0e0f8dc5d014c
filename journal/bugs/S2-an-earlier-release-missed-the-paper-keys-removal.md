# An earlier release did not hear the paper key's removal from a removed device

State: fixed

**Found by** a model that tested the roll on the real programs.

**How it shows.** A thief removes the laptop, and the owner runs `devices remove phone --paper` there. A NAS on 22f47cc or 49c67af raises no alarm, and goes on giving the thief what is saved on it.

**Cause.** Those releases read no roll, and listen to a device that they take to be removed only if an overruling undoes that. The plain removal was none.

**Fix.** The plain removals of `--paper` are overrulings again, and their cuts leave out the targets' removals of listed devices. This release ignores that mark on a removal that comes with a roll. At first it did not, and 32 of 300 seeds of `--thieves` failed; none of the six that were looked at did without the mark.

**Left** (reasoned, not run). If a machine that the command does not remove has removed the laptop, such as a suspended one, the NAS hears nothing until it is upgraded. `recover` does not depend on an overruling.

**Test.** `TestToAnEarlierReleaseThePaperKeysRemovalBringsBackTheThiefsVictim`. The real programs of both releases were tried too.
