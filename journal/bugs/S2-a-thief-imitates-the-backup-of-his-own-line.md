# A thief can imitate a backup that descends from the device he stole

State: fixed

**Found by** a reading of the [fix for a thief's backup](S2-a-thiefs-backup-passes-for-the-owners.md).

**How it shows.** The first laptop is stolen unlocked. The owner's tablet, which that laptop had paired, removes it and writes backups. The thief pairs a "tablet" of his own, has it remove the laptop, and replaces the owner's file.
`recover` prints the same names for both. Only the signer's ID differs. He needs ordinary commands if the name was still free on his copy, and otherwise a program of his own. The owner then recovers the thief's passwords, and lacks his own later ones.

**Cause.** Every device that can follow the stolen one is its own work, in the thief's history as in the owner's.

**Why the file alone cannot decide.** At the theft both sides hold the same keys and history. The owner's devices then use no secret that the thief cannot make an equal of, so he can run the same steps with keys of his own.
Swap who is called the owner, and the two files swap too. `recover` has only the file and the paper key, which is older than both, so it cannot prefer one. Something from outside the file must decide.

| Way out | Why not |
|---|---|
| Sign backups with the passphrase | a backup runs locked, from a timer, and a recovery must work when the passphrase is lost |
| Have the paper key sign each removal | it would have to be at hand whenever a phone is lost; and the thief hands in a history from before, with no removal |
| Ask the mailboxes | they keep seven days, and the thief writes there too |
| The owner notes the signer's ID | **taken** |

**Fix.** `recover --signer ID` and `Recovery.Signer` refuse any other signer. A terminal asks for the ID, and does not show it first, or the owner would copy it from the screen.
Every `backup` prints the ID, not only the first: the first may run from a timer, and new keys change the ID. It prints 24 digits, since a thief who knows the ID could search for keys that share the 12 of `devices` (2^48 tries).

**Limit.** An owner who noted nothing is where he was. So is one whose signer is the stolen device.

**Test.** `TestAThiefWithTheFirstDeviceCannotImitateTheOwnersBackup` builds both files from one folder; `backup_signer.txt`; `TestTerminalKeepsAQuestionOnTheScreenAndChecksTheSigner`.
