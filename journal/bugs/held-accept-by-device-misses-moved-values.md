# `held accept --device` missed values that a move had brought

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** It exited 6, although `held` listed them.

**Cause.** The name was compared with the text `b (via a)`.

**Fix.** That form matches too.

**Test.** `TestADevicesHeldValuesIncludeThoseThatAMoveBrought`.
