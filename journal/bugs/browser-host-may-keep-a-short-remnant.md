# A short saved password can outlast a lock in the browser's host

State: open

**Found by** a model, in a test.

**How it showed.** With a password of 20 characters, 1 run of 72 on two busy cores found it in the host's memory, in 64 bytes of the request beside floating-point numbers.

**Cause.** It looks like vector registers saved at a signal, which Go does not wipe. That was not proved.

**What was tried.** [Two collections](browser-host-keeps-a-saved-password.md) clear only the heap. The host now runs without preemption by signals, which [ended such remnants in the daemon](a-locked-daemon-keeps-exported-passwords.md).
That probably fixes this too. It stays open until some hundreds of runs show that.

**Test.** `TestALockLeavesNoSavedPasswordInTheHost` fails for any part of about 512 bytes. It reports a shorter one as this bug, but cannot make it show.
