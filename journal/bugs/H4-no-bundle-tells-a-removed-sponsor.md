# By bundles alone, a sponsor never hears that the folder which it paired again had removed it

State: fixed

**Found by** the simulator, `--turns` seed 572. It was not tried on the real programs.

**How it shows.** A backup of B is recovered on a new machine, which removes B. B has not heard, and pairs that folder again. They then exchange only bundles.
The folder says that it is suspended, and refuses B's bundles. B goes on as if paired, and its erasing waits for that folder. No check of contents fails.

**Cause.** The folder stores the paper key's removal again in its hand-over, and so finds its own sponsor removed. A bundle is sealed only to peers, and has no dismissal for anybody else.

**Fix.** A device remembers up to eight writers whose bundles it has refused as unpaired. For 30 days its own bundles begin with a dismissal for them, and it writes one even if it has no peer.
Peers can open that envelope too, so the format is the same.

**Tests.** The scenarios `bundles-tell-a-removed-sponsor` and `bundles-tell-a-suspended-copy`, which failed before.
