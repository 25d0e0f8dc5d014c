# Pairing a folder again put its only copy out of reach

State: fixed

Cases: `L6-cut-short-rejoin-blocks-recovery` and `L6-reader-misses-own-edit-after-rejoin` (a model tester, apps), `L6-cut-short-rejoin-locks-last-copy` (a model tester, core),
`L6-rejoin-keeps-old-store-readable` (a model tester, guards).

**How it showed.** If the sponsor died while an old folder was being paired again, `get`, `backup` and `recover` all said that the device had not received the vault. The whole vault lay beside it as `kept-*.db`,
which nothing read, and which was deleted after 30 days. After a pairing that did finish, that file still opened with the old passphrase, and had values that were purged later.
If the pairing finished while locked, autofill showed the password that the folder had already replaced.

**Cause.** The new, empty store took the old one's place at the sponsor's first answer, and the old one had a timer in place of a rule. A `Reader` never ran the hand-over.

**Fix.** The earlier store lives exactly as long as the new one is joining (`earlier.go`).

| While joining | |
|---|---|
| reads, in a `Vault` or a `Reader` | merge the earlier store with the content keys that the new one took from it. Records are local-only and may be outdated |
| `Backup` | is of the earlier store. It is unsigned if the keystore has lost that store's link key |
| `Recover` | tries the recovery on the earlier store in memory, renames that back into place, and recovers. A wrong paper key changes nothing |
| `ChangePassphrase` | is refused, since the earlier store would keep the old one |
| another `Join` | sets no second store aside |

Of several kept stores, the one is used that the new store's leftovers name last, since the times in their names may be wrong. Joining ends when the new store has the vault and, as leftovers, every value of the old one.
The same step replaces the earlier store with a backup, which only the paper key opens, and which expires when the store would have. After a kill the next start does that.
A `Reader` hands over in memory. An unlocked device that cannot hand over, because it is removed or restored, counts those edits as unread, so its reads warn.

49c67af may have deleted the earlier store of a folder that is still joining. `Recover` then ends the pairing and hands over the leftovers. They are held, since which of them applied was not noted, and `held accept` applies them.
That is refused if the welcome was a short one, of a vault with over 32 KiB of membership changes, and its acts have not all arrived.

What a joining store has fetched is dropped by such a recovery. No edit is called synced on the word of such a store ([L3](L3-author-taken-to-hold-its-edit.md)).

**Considered and not tried.** Keeping the new store staged until it is whole: a locked `Sync` could then not complete a pairing whose old keystore is lost, and half-joined folders of 49c67af would need the rest anyway.
Reading from the leftovers alone: they do not say which edits the old store was holding, so a thief's could be shown.

**Tests.** `earlier_test.go`. `testdata/paired-again` has folders that 49c67af's programs left when killed just before and just after the rename, twice in a row, and not at all.

**Cost.** Each read of a half-joined folder loads and merges the earlier store, and the end of such a pairing writes one backup under the vault's lock (neither measured). If there is no room for that backup, the earlier store is deleted without one. No format changed.
