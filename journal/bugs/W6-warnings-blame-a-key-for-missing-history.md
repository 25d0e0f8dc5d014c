# W6. Warnings blamed a key for missing history, and `status --check` passed while joining

State: fixed

**Found by** a model tester (pairing).

**How it showed.** A half-joined device, a late joiner and one with holes warned that edits cannot be read "until another device is unlocked and passes on the key". No key was missing. `status --check` exited 0 on a device that did not hold the vault yet.

**Cause.** One count covered both edits without a key and edits that wait for history, and its wording was for the first. `--check` never looked at `joining`.

**Fix.** `Status` and `Record` say how many of those edits wait for history (`await_history`). Reads, `status` and `sync` word the two apart. `status --check` exits 7 while joining.

**Tests.** `TestUnshownSaysWhatIsAwaited`, and the count in `TestAFolderWhosePairingWasCutShortIsReadBackedUpAndRecovered`.

**Cost.** One more JSON field, left out when it is zero.

**A regression.** That fix counted every hole as missing history. A model tester (the operator's tools) found a tablet whose holes lay under a snapshot that lacked only its key, in `missing-key-is-called-missing-history`.
It was told to find history that nobody had. Such holes now wait for the key, and are not counted as pieces to come. `TestHolesUnderASnapshotWithoutItsKeyWaitForTheKey` shows it.
