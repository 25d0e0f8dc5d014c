# A thief can use up a vault's identities

State: open

**Found by** a model that read the known limits.

**How it shows.** A stolen unlocked device admits 3,500 identities. The owner's devices can then neither pair nor renew. Nothing is lost, removals and `recover` still work, and `paper-key replace` ends it.

**Cause.** A checkpoint has a tip for each device that has ever written, and must fit one revision.

**Not fixed.** A cap for each signer does nothing, since each of the thief's identities has its own. A cap for each line of descent hits the owner, whose devices all descend from the first.
A fix needs checkpoints that leave out removed devices. That was not tried.

**Test.** `TestAThiefCannotUseUpTheIdentities` is expected to fail. It tries the gate alone.
