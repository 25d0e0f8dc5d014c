# Passkeys departed from WebAuthn

State: fixed

**Found by** model testers: the first three on the real programs, and the last by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A site learnt at once that the vault had an excluded passkey, or none for it | Both refusals came before the question to the owner | Each waits for approval, and the question says what the site would be told |
| A key that was registered as not eligible for backup signed as eligible | `KPEX_PASSKEY_FLAG_BE` was ignored | It decides the flag, and "backed up" needs it |
| `browser approve` said "approved" of a passkey that had been removed | Only the host looked again | The command looks too, and ends the request |
| A reply could pass the browser's 1 MiB | The challenge had no bound | 64 KiB |

**Test.** `TestASiteLearnsWhichPasskeysThereAreOnlyFromTheOwner`, `TestAPasskeyKeepsTheBackupFlagOfItsRegistration`, `TestApprovingPasskeysByCommand`, `TestPasskeyRequestsThatNeverReachTheOwner`.

**Cost.** The extension's fallback to the browser's own passkeys, such as a security key, now waits for the owner's answer or for two minutes.
