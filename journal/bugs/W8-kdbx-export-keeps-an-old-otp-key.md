# A KDBX export kept an old one-time-code key for KeePass 2

State: fixed

**Found by** a model tester's reading (clients and commands).

**How it showed.** An import from KeePass 2 keeps the `TimeOtp-` fields beside `totp`. After `totp` was changed, the export still had the old key under those names, from which KeePass 2 computes its codes.
That was seen in the file; KeePass 2 itself was not run.

**Cause.** The export hid KeePassXC's `TOTP Seed` for this reason, and not KeePass's own fields.

**Fix.** Unless they give the same codes as `totp`, they are written with the prefix `keystead:`, which an import takes off.

**Not taken.** Hiding them always: KeePass 2 would lose codes that are right.

**Test.** `TestKeePassIsNotLeftAnOldOneTimeCodeKey`.

**Cost.** KeePass 2 gives no codes for such an entry, as for any key that was set in Keystead.
