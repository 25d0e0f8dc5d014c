# A recovered device forgot after a week that it was behind

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** It had seen deposits that it could not open. Its peers stayed off, and on the eighth day it gave the old password with no warning, and its backup replaced a newer one.

**Cause.** That sign ended when the deposit would have expired.

**Fix.** It does not expire on a device that no peer has ever answered. An answer ends it, or removing the peer.

**Test.** `TestARecoveredDeviceDoesNotForgetThatItIsBehind`.

**Cost.** Such a device's `sync` goes on exiting 7. One that has seen no sign doubts nothing, since a peer's silence is no evidence.
