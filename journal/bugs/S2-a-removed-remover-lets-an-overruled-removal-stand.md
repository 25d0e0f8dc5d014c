# A device that the thief's machine has removed lets an overruled removal stand

State: fixed

**Found by** the simulator (`--thieves` 7205035, and 7209121 with the same message), as `void`. The real programs have not been tried.

**How it shows.** A removes a thief and his machine. He removes C, and a copy of his machine removes A. C overrules both with the paper key. A stores both overrulings, and still does not take the removal of C for void.
It then rejects some letters as from a device that is not paired.

**Cause.** The product's: the order of two overrulings mattered. C had heard the machine first, so A was removed there, and A's removal of the thief was set aside. When C overruled the thief, that removal did not count,
so the paper key signed a cut of C's own, which listed the thief's removal of C. Overruling the machine then brought A back, too late. C stayed removed on every device. A was right by the acts that it had.

**Fix.** If an overruling pairs a device again whose removal an earlier overruling lacked, and that one's target still keeps this device out, the paper key repeats that removal's cut too (`completeOverrulings`).
The owner could only have given the first command again, which signs the same.

**Not chosen.** Repeating a set-aside removal that does not count: a thief's machine can sign one, with any cut. Completing an overruling for another victim than this device: the remover that comes back may be a thief's,
and the owner can look at it first. That case [is left](S2-what-chains-of-keys-and-overrulings-leave.md).

**Tests.** `TestOverrulingTwoThievesInEitherOrderBringsThisDeviceBack`, and the scenario `overruled-removal-stands`, which failed 5 of 200 seeds and now none. Both seeds of `--thieves` pass.

**Cost.** One more act in that case. No rule of membership has changed.
