# Where the manual of 0.6.0 contradicted itself, or dropped a promise

A model listed every promise in that manual. It found 18 contradictions, and eight groups of promises that a shortening had dropped.

**Decision.** The stronger promise stands. Where the product falls short of it, that is an open bug, unless two histories show that nothing can keep it.
Where a summary had only left out a command's terms, it now gives them. Rewording a promise to fit the code was [tried before](bugs/C3-the-manual-contradicts-itself.md), and hid faults.

## The contradictions

Most were judged by the tests that are named. Only row 12 was tried at a shell, and rows that name no test or bug were only read. Names in lower case are transcripts of the real programs.

| | The stronger promise | Result | Evidence |
|---|---|---|---|
| 1 | Releases work together in any mix | Holds between servers and devices, and for devices since 0.6.0. Earlier devices get no edits on purpose, since they would pass them to a thief. The page now says which | `test/upgrade`, not run for this |
| 2 | 30 s over any path that delivers | [Open](bugs/an-edit-is-late-through-the-outer-mailboxes.md), and was not listed | `known/outer-mailbox-is-late` |
| 3 | Every earlier folder opens | [Open](bugs/remainders-of-fixed-bugs.md) past 3.5 GiB of version 1 | `TestAPackOfMoreChunksThanOneSealNamesIsSealed` |
| 4 | Only what the remover had applies | [Impossible](bugs/a-late-edit-stays-under-an-agreed-checkpoint.md) under an agreed checkpoint, and [open](bugs/a-late-edit-can-still-apply.md) for a false keep | `TestADeviceThatWasRestoredRefusesAFalseKeepToo` |
| 5 | A purge is erased once all have synced | [Impossible](erasing-by-agreement.md) without `devices confirm`: a thief's removal of an absent device has the owner's bytes. The guide now has that step | `confirm` |
| 6 | Every earlier value is kept | Holds where a device can check a checkpoint, and is [otherwise impossible](bugs/a-newcomer-takes-a-checkpoint-on-trust.md). A given-up edit is merged if it turns up | `TestOldValuesThatACheckpointHidesComeBack` |
| 7 | An export is exact, or names what it loses | Fixed earlier | `TestExportHasBothOfTwoAcceptedValues`, `TestAnExportNamesAnOldAttachmentThatOnlyAReserveHas` |
| 8 | No part of a large edit shows | Holds while the rest can come. If it cannot, the part is the only copy, and shows with `cut-edit` | `TestACheckpointBringsNoPartOfAnEdit` |
| 9 | `sync` exits 0 only when in step | [Holds for every edit that was left](what-sync-claims.md), but for the README's issues. Impossible for one on an absent author's disk. The help says so | `sync_claims` |
| 10 | `both` takes `--metrics-listen` and `--ws-listen` | Fixed earlier | `TestBothSharesItsWebSocketAndMetricsPorts` |
| 11 | `mobile` has the same calls | [Fixed](bugs/mobile-lacks-three-options.md) | See there |
| 12 | Every command works with no daemon | `lock` does. `unlock`, the ssh-agent and the browser need one, since it holds their keys | At a shell |
| 13 | The page does "all of this" | It installs neither the daemon nor the browser's host. That is a missing feature, and was not built | |
| 14 | Devices leave a convicted mailbox | Not while a peer may need it or no other is left, which would break the 30 s. The guide now says so | |
| 15 | A mailbox that hides an edit is convicted | Holds for what it signs. [Impossible](limits.md) for silence; see also [false expiry](bugs/a-false-expiry-is-not-convicted.md) | |
| 16 | A removed device is trusted for nothing | [Impossible](bugs/a-device-that-has-not-heard-feeds-a-thief.md) for a device that has not heard | `TestAuditListsWhatADeviceSavedBeforeItHeardOfARemoval` |
| 17 | `--paper` removes all the rest | Holds with `--keep`. With none, the paired devices stay, as the guide now says | `overrule`, `roll` |
| 18 | One list has every open bug | That is the README. `known-bugs.md` is gone | |

## The dropped promises

| Promise | Tests |
|---|---|
| A new machine raises no alarm; three syncs refill a restored device | `by_turns` (new) |
| A locked thief accuses nobody and moves no vault; an unlocked one cannot pin the server list | `TestASpineCannotFrameAnotherDevice`, `TestLockedThiefCannotMoveTheVaultOffItsMailboxes`, `TestRecoveryTakesBackTheServerList` |
| An attachment that does not fit frees its space; one file imported on two devices gives one set | `full_disk_attachment`, `by_turns` |
| Untidy CSV is read, and errors name the line | `TestResavedCSVReadsTheSame`, `TestFixtures`, `TestErrorsGiveTheLine` |
| Limits are checked first | `TestBadInputIsRefusedBeforeAnyPrompt`, `TestOversizedFileIsNotRead` |
| KDBX keeps odd paths, and respells keys | `TestUntidyPathsSurviveKDBX`, `TestKeePassXCGivesTheSameCodes` |
| Commands queue; a daemon takes over a `sync`, and remakes its private socket | `sharing`, `TestARemovedSocketIsMadeAgain`, `TestSocketAdmitsItsOwnerOnly`. The mode and the 3 s at a shell |
| `edit` deletes its file; `--clip` warned of text on disk, and now refuses | `editor_signals`, `TestAnOldWaylandCopyGetsNoSecretForTheDisk` |
| Rejections are logged once, and then counted | `TestARejectionIsLoggedOnceAndThenCounted` (new) |
| Servers are redialled within 24 s; a mistyped proxy is named | `TestSpareServerIsTriedSlowlyButWithinThePromise`, `TestMistypedProxyDialsNothing` |
| A direct link outlives the servers, and a dead one delays nothing | `TestAddressesOutliveTheServers`; `TestDirectLinkDiesSilently`, which demands only the 30 s |
| A relay stores nothing; no proof leaves the vault by itself | No test. A running relay's folder had only its keys, addresses and log |
| Editions are followed while locked; a replaced key signs none; `probe --retire` spares a list | `TestOneDeviceFetchesAnEditionForItsLockedPeers`, `TestWhichEditionsFollow`, `TestProbeNeverRetiresMostOfOneRole` |
| A push dials the checked address, and its waits outlast the process | `TestOnlyTheCheckedAddressIsDialled`, `TestAPushServicesWaitOutlastsTheProcess` (new) |
| An upgrade needs no passphrase; a read-only old folder is read; a later format ends "current" | `TestReleaseFoldersOpenWhole`, `TestAReadOnlyFolderOfVersion1IsReadAndBackedUp`, `TestALaterVersionStopsADeviceUntilItsWriterIsRemoved` |
