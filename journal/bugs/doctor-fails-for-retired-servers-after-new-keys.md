# After new keys, `doctor` fails for servers that the vault has left

State: fixed

**Found by** a model tester, on the real programs. Release 0.6.0 passed.

**How it showed.** The owner moves to new servers, stops the old ones, and runs `renew`. For a week `sync` exits 0, and `doctor` 1.

**Cause.** New keys put the earlier list's mailboxes back in use, to read the old keys' slots. `doctor` required every server in use.

**Fix.** A mailbox that is in use for nothing else is listed with its error, and fails no check.

**Not chosen.** Giving up on a mailbox that refuses. It may be back tomorrow, with the only copy of an edit. So a silent one can still add two seconds to a `sync`.

**Test.** The transcript `doctor_after_renewal.txt`, which failed before.
