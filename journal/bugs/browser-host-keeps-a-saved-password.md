# The browser's host kept a saved password after a lock

State: fixed

**Found by** a model tester (clients and connectors), on the real programs.

**How it showed.** One copy was in its memory three seconds after `lock`, in 2 tries of 2.

**Cause.** The CBOR encoder keeps its buffer in a `sync.Pool`, which outlasts one collection. The host ran only one.

**Fix.** It runs two.

**Test.** `TestALockLeavesNoSavedPasswordInTheHost`, which needs root.

**What is left.** With a password of 20 characters, 1 run of 72 on two busy cores still found it, in 64 bytes of the request beside floating-point numbers. That looks like vector registers saved at a signal, which Go cannot wipe; it was not proved.
The test's password is longer than those, so it shows only whole buffers.
