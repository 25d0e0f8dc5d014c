# A passphrase that was confirmed did not work, and a mistyped one was never asked for again

State: fixed

Cases: `L9-two-passphrase-changes-both-succeed`, `L9-passphrase-change-takes-one-line`, `L9-edit-cannot-recover-from-a-typo`, `W8-failed-renew-locks-daemon-out`.

**Found by** model testers (leads, guards, cli, recovery). A reading found the same mistakes in `Renew` and `export`.

| How it showed | Cause | Fix |
|---|---|---|
| Two changes at once both succeeded. A `renew` beside a change brought the old passphrase back | The passphrase is hashed outside the lock, and under it only the device's ID was compared | Under the lock, the wrapping must still be the one that was checked |
| `passphrase change <FILE` kept the first line of two, while `KEYSTEAD_PASSPHRASE_FILE` takes both. So did `export` | Two readers | One reader. A new secret of several lines is refused, since no prompt could take it. So is one that the terminal may have cut |
| After one typo, `edit` could never save | The command and its client each remembered the passphrase | Only the command does, until it proves wrong |
| After a `renew` that failed, the daemon was unlocked and its vault locked | The old keys went with the core that was dropped | `Renew` unlocks the reloaded core with them, under the same hold of the lock |

**Tests.** `TestAPassphraseThatWasReportedAsSetWorks`, `whole_input.txt`, `TestEditAsksAgainForAMistypedPassphrase`, `TestAFailedRenewLeavesTheVaultUnlocked`.

**Cost.** `passphrase change` and `export` wait for the end of stdin. An `Unlock` that overlaps a change of passphrase fails, and says to try again.
