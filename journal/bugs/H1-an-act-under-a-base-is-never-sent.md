# A restored device never got two acts, and stayed `restored`

State: fixed

**Found by** the simulator, in default seed 44000752. It takes several restores and renewals, and a rare timing: shrunk, it fails 1 seed of 300. The real programs were not tried.

**How it showed.** Two devices had the same tips and different acts. One pulled again and again, and each answer was empty, still after seven hours.

**Cause.** An act whose revision is still stored was sent only to a peer whose tips had not passed it. But this peer's tips had passed a keep and a key that it never got, probably by the links of a base.

**Fix.** A pull lists its sender's acts. One that the list lacks is now sent if the tips have passed it.

**Test.** `TestAnActThatAPeerDoesNotListIsSentThoughItsTipsAreBeyondIt` failed before. That seed and both of its shrunk scripts now pass.
