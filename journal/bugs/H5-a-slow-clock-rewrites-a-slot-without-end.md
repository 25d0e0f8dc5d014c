# A device that was behind rewrote its slot without end after its clock went back

State: fixed

**Found by** the simulator, in one seed of a script of `--turns`, whose round never ended.

**How it showed.** A peer's deposit is unfinished, so this device stays behind. Its clock goes back. It then checked in once for every round trip, about 100 times a second in the simulator.

**Cause.** It says that it is still behind if the peer's statement arrived after its slot was written. That arrival was now later than every write. [The same mistake](H1-restored-device-is-not-refilled-in-turns.md) had been fixed two lines above.

**Fix.** An arrival in the future does not count.

**Test.** The scenario `let-down-once-with-a-slow-clock`.

**Cost.** After such a step, the device says that it is still behind only once that peer has spoken again, or when its slot is written for another reason.
