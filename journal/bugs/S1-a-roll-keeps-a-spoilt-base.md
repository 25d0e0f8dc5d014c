# The paper key's list, signed on a device that was out, made a thief's late edit apply

State: fixed

**Found by** the simulator's `late-edit`, as in `--midway --thieves` seed 32. It came with the roll, and was in no release. It was not run on the real programs.

**How it showed.** A device heard only a thief for eight days, and erased by the old timeout to a checkpoint with his late edit in it. He removed the device, and the owner used the paper key there. The edit then applied for good.

**Cause.** The roll's cuts took in the signer's bases. A signer that is out judges those without the removals that came since.

**Fix** (`internal/vault/replica/roll.go`). The bases of such a signer stay out of the cuts. In that script the device now raises `contested`, for what it has erased.

**Test.** The scenario `roll-keeps-no-invalidated-base`. Seed 32, shrunk, fails 16 seeds of 20 just before fad830a, and none with it.
