# A removed one-time-code key came back through KDBX

State: fixed

**Found by** a model tester (the fixes to records).

**How it showed.** The owner removed `totp` from a record that had come from KeePass 2, exported KDBX and imported that. The record gave codes from the removed key.

**Cause.** The imported `TimeOtp-` fields were escaped only beside a `totp` that differed, not beside none.

**Fix.** They are also escaped if they make a key and the record has no `totp`. Those that an import makes no key of stay as they are.

**Test.** `TestKeePassIsNotLeftAnOldOneTimeCodeKey`.

**Cost.** KeePass 2 gives no codes for `TimeOtp-` fields that were typed by hand with no `totp`.
