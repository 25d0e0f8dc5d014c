# After two removals in a vault from version 1, a recovered device disagrees with the replay

State: open

**Found by** the simulator, on more seeds of the script for [a fault of its model](W6-the-model-misjudges-upgrades.md).

**How it shows.** A removes B, and is itself removed by a device that it had paired through another. B, which has heard only A for weeks, is recovered with the paper key. B then applies old edits, a purge among them,
that the model says should be held. The project's scenario fails so in 7 of 200 seeds, none of them among its first 20. The script as first found fails 4 of 200, and 33 of 200 on 49c67af.

**Cause.** Not traced. It may be the rest of the model's fault, or B may apply edits that the cut does not cover.

**Tried.** Nothing yet.

**Test.** `lab/sim/known/recovered-device-disagrees-with-the-replay.txt`.
