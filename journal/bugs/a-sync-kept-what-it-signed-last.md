# A sync did not pass on what it signed last

State: fixed

**Found by** CI, on a busy machine: `TestOneDeviceAtATime` ended with two devices "not in step".

**How it showed.** With `KEYSTEAD_PASSPHRASE_FILE` and no daemon, `sync` said "in step", and yet the device had a checkpoint, a grant or a new address that no mailbox had. Those went out only with its next sync. In the test a second device then wrote a checkpoint of its own, and three rounds were too few. No edit was lost.

**Cause.** The round runs locked. The command then unlocks to count conflicts, and the unlock signs whatever has fallen due. Only the last writes before the connections closed could deliver that, and nothing waited for them.
0.8.0 has the same race: in 6 of 6 traced runs, the peer's next sync lacked what the laptop had signed. It won the race for the test's last checkpoint in all 6, where the code before this fix lost it in 8 of 12, and ended out of step in 6. What shifted those odds was not traced.

**Wrong guess.** The sweep's new doubts. The only doubt in the failure was `held`, which the test expects.

**Fix.** A `sync` that has unlocked for its count does a second round, which waits for a due checkpoint and its deposit. It does not if a daemon has the vault, if the first round reached too few, or if the time left is less than twice what that round took.
Unlocking before the round would cost every sync the passphrase's hash, also one with no news.

**Test.** `TestOneDeviceAtATime` now also compares heads straight after the first rounds of upgraded devices. That failed for 2 of 3 releases without the fix. With it, 6 of 6 traced runs were in step after each peer's next sync.

**Cost.** One more round on open connections, for a sync that has a passphrase file and brings edits. On loopback and a busy machine, such a sync took 0.44 to 0.67 s, and 0.35 to 0.60 s before. It was not measured on a slow link.
