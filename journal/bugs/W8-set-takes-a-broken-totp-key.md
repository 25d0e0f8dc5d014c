# `set` took a one-time-code key that gives no codes

State: fixed

**Found by** using the real programs as an owner would.

**How it shows.** The slip showed at the next `totp`, when the site no longer showed the key.

**Cause.** Nothing read the key on its way in.

**Fix.** `set`, `generate` and `edit` refuse it. Imports and the library still keep any text, since it may be the only copy. A slip that leaves valid Base32 cannot be seen.

**Test.** `saving.txt`.
