# A machine that the thief has removed with a later date can edit until some device is unlocked

State: fixed

**Found by** a reading, as what is left of [a postdated removal](S1-a-postdated-removal-arrives-late.md). The simulator shows it. The real programs have not been tried.

**How it shows.** A removed thief removes his own machine with his clock a day ahead. Every device that hears of it is locked, and lists the machine as removed. Its edits still apply, through a device that has not heard,
until one of the others is unlocked or that date comes. They would apply just so if he had left it paired, but the owner would then see that it is.

**Cause.** Only an unlocked device can sign the removal again. The repeat has the time of its signing, and its cut has all that the signer holds by then.

**Not tried.** Dating the repeat by when the first removal was stored, with a cut of only what had come by then. It would hold edits that the owner has been shown, and a third device may have built on them.

**Fix.** [A removal's cut is now what its signer had](../removal-bounds.md). Its date allows nothing, so nothing has to be signed again.

**Test.** The scenario `postdated-removal-waits-for-an-unlock` fails 20 seeds of 20 at 22f47cc, and none now.
