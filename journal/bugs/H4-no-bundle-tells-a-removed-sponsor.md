# By bundles alone, a sponsor never hears that the folder which it paired again had removed it

State: open

**Found by** the simulator, `--turns` seed 572. It was not tried on the real programs.

**How it shows.** A backup of B is recovered on a new machine, which removes B. B has not heard, and pairs that folder again. They then exchange only bundles.
The folder says that it is suspended, and refuses B's bundles. B goes on as if paired, and its erasing waits for that folder. No check of contents fails.

**Cause.** The folder stores the paper key's removal again in its hand-over, and so finds its own sponsor removed. A bundle is sealed only to peers, and has no dismissal for anybody else.

**Not tried.** Putting dismissals in bundles. A reader stops at the first envelope that is not for it, so that changes the format.

**What to do.** Follow the suspended folder's `status`, and pair it from a device that the recovery kept.

**Test.** `lab/sim/known/bundles-never-tell-a-removed-sponsor.txt` fails 10 seeds of 10.
`bundles-never-tell-a-suspended-copy.txt` has the same cause: a copy whose new keys cross a recovery is not told that it is left out (`--turns` seed 41110583).
