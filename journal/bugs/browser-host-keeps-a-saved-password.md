# The browser's host kept a saved password after a lock

State: fixed

**Found by** a model tester (clients and connectors), on the real programs.

**How it showed.** One copy was in its memory three seconds after `lock`, in 2 tries of 2.

**Cause.** The CBOR encoder keeps its buffer in a `sync.Pool`, which outlasts one collection. The host ran only one.

**Fix.** It runs two.

**Test.** `TestALockLeavesNoSavedPasswordInTheHost`, which needs root.

**What is left.** [A short remnant](browser-host-may-keep-a-short-remnant.md).
