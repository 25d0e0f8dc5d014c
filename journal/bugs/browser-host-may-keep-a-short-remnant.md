# A short saved password could outlast a lock in the browser's host

State: fixed

**Found by** a model, in a test.

**How it showed.** With a password of 20 characters, 1 run of 72 on two busy cores found it in the host's memory, in 64 bytes of the request beside floating-point numbers.

**Cause.** It looks like vector registers saved at a signal, which Go does not wipe. That was not proved.

**Fix.** [Two collections](browser-host-keeps-a-saved-password.md) clear only the heap. The host now runs without preemption by signals, which [ended such remnants in the daemon](a-locked-daemon-keeps-exported-passwords.md).
That ended this too, as far as runs can show: 400 runs on two cores of a busy machine found no remnant, and an earlier study by a model found none in 300. At the first rate, 1 in 72, both together would be clean less than once in a thousand tries. No product code was changed to close this.

**Test.** `TestALockLeavesNoSavedPasswordInTheHost` now fails for any part of 20 bytes.
