# What fixed bugs have left

State: open

**Found by** a model's reading of the notes on what is left in the files that say `State: fixed`. The notes were found by a search for such words as "left", "limits", "still" and "by a reading", so one in other words may be missing.
Nothing was run on the real programs. Each link has the cause.

## Shown by a test

The worst are first. Scripts are in `lab/sim/known`; each failed in 20 seeds of 20, and in none without its trigger.

| | In a user's words | What to avoid, or do | Test |
|---|---|---|---|
| 13 | [The paper key still opens what I purged with `--now`](L5-final-purge-comes-back.md): after recovery from an older backup, after pairing again before any peer had the purge, or if the mark of 49c67af's `--now` is lost. The bytes can also reach the attic [in a peer's snapshot](L5-purge-now-ends-the-wrong-purges.md) or [an unreadable seal](L5-a-later-seal-takes-final-bytes-to-the-attic.md) | Change a password that must be dead | `TestAFinalPurgeStaysFinalAfterRecoveryFromAnOlderBackup` |
| 14 | [A purged record is back after pairing again](S3-pairing-again-drops-a-purge-of-the-last-release.md), if 49c67af began that pairing and left it unfinished for 30 days. Where a delete is held for it, [accepting that leaves the value in the trash](S3-pairing-again-drops-a-purge-that-it-cannot-prove.md) | Purge it again | `TestAcceptingAPurgeWhosePairingRelease040BeganLeavesNoValue`, for the trash |
| 18 | [A vault of version 1 cannot be upgraded](L1-large-upgrade-is-refused.md), with an error, if its edits pass about 3.5 GiB. A peer without room for a large seal waits for it | Export and import instead; make room on the peer | `TestAPackOfMoreChunksThanOneSealNamesIsSealed`, with as many chunks and far fewer bytes. None for the peer |

Rows 13 and 14 are [stated limits](../../docs/security.md#limits-that-no-design-removes), and keep their tests. The rows that have left the table:

| Rows | What became of them |
|---|---|
| 1 to 3 | [Fixed](W2-sync-exits-0-beside-a-failed-mailbox.md) |
| 4, 20: `sync` exits 0 without an edit that lies only out of reach | [A stated limit](../six-mailboxes.md). Their tests are gone |
| 5: a kill within two seconds of an edit | [Fixed](W2-a-restored-disk-lags-with-no-sign.md), but for the time that a check-in travels |
| 6: a restored disk whose servers are gone | [Fixed](W2-a-restored-disk-lags-with-no-sign.md) wherever a server is left to ask, and otherwise a limit |
| 7: an old password shows after 37 days beside a removed device | [Fixed](L11-weeks-beside-a-removed-device.md), but for [what an earlier release has erased](L11-what-an-earlier-release-erased-too-early.md) |
| 9: `--paper` pairs a stolen device again | Fixed by [the roll](../the-roll.md) |
| 10: `log --device` omits a thief's purge | [Fixed](S2-thiefs-purge-leaves-no-trace.md) |
| 11: a copy of a running vault lacks its last edits | [Fixed](a-copy-of-a-running-folder-lacks-saves.md) |
| 12: a crossed restore loses old passwords | [Fixed](L8-a-crossed-restore-loses-old-passwords.md) |
| 15: a killed export leaves plain text | [Fixed](W8-no-file-is-written-without-hard-links.md) where a file can be written with no name, as on Linux. Elsewhere [what is left is visible](a-failed-export-spoils-the-last-one.md) |
| 16: part of a large edit shows | [Fixed](W-a-peer-shows-part-of-a-large-edit.md), and [warned of](W-a-checkpoint-of-the-last-release-has-part-of-an-edit.md) under an old checkpoint |
| 17: a purge waits for an absent device's part | The price of [erasing by agreement](../erasing-by-agreement.md#the-price) |
| 19: false `restored` alarms | [Fixed](W4-reading-a-copy-marks-the-live-folder.md) after a move, at a second start, and after 49c67af has opened a copy, unless the live folder has erased history that the copy lacks |

**Rows 9 to 20** were found by a reading. Where a row lists several ways, its test shows the one that it names, and the others have none.

**Not reproduced.** Row 13's "after pairing again before any peer had the purge" was tried with the real library, with two devices and with a third away. The held purge was accepted, and the paper key then brought nothing back on that folder.

## With no test

Each link has the cause.

- The extension takes [a second step whose field is just like the first](extension-drops-a-login-for-a-pin.md) for a second try.
- In a crowd, a device with no UDP and no gateway is [back on its mailboxes after 12 to 22 s](mailboxes-are-back-late-after-an-outage.md).
- A device that waits for [a rotted snapshot](what-a-rotted-snapshot-still-costs.md) cannot save.
- A backup folder that is set [while its disk is not mounted](backups-go-to-an-empty-mount-point.md) is not noticed until that disk is first mounted, unless `/etc/fstab` lists it.
- [A passkey's request](../unlocking.md) cannot unlock the vault.
- [`devices retire`](../retiring.md) may ask for a needless `purge --now`.
- On Windows, a peer [can answer from another address](H5-peer-answers-from-another-address.md).

## The other notes

| Verdict | Notes |
|---|---|
| Gone | A rotted chunk that [`doctor` found](L7-doctor-misses-a-rotted-chunk.md) is [fetched again](L7-a-rotted-chunk-is-not-fetched-again.md). A [copy with no tail](L7-slow-copy.md) [says so](L7-a-copy-without-its-tail-looks-whole.md). [Final bytes in a seal](L5-final-bytes-reach-the-attic.md) [are trimmed](L5-a-later-seal-takes-final-bytes-to-the-attic.md). [Two kills](W2-sync-exits-0-while-behind.md) and [earlier lists](W2-lagging-peer-is-looked-for-elsewhere.md) [leave a sign](W2-a-restored-disk-lags-with-no-sign.md), but for 5 and 6. [Two keys with one serial](W2-two-keys-sign-one-serial.md), [a peer that has not heard of a list](W2-a-moved-vault-vouches-for-peers-that-stayed.md), [a part inside a checkpoint](W-a-checkpoint-brings-part-of-an-edit.md), [a purge in a lost seal](S3-a-purge-in-a-lost-seal-is-dropped.md) and [a removal that misses a recovery](S2-removal-misses-a-recovery.md) have their own fixes |
| Open in another file | [Distant dismissals](H4-newcomer-cannot-check-a-distant-dismissal.md), [slow clocks and `undo`](W5-undo-since-misses-an-edit-under-a-slow-clock.md), [chains of keys](S2-what-chains-of-keys-and-overrulings-leave.md), [a rubbish key](S3-edits-after-a-rubbish-key-stay-on-disk.md), [waits to erase](S3-erasing-waits-for-a-peer-or-a-key.md) and [waits for a visit](C3-faults-that-were-filed-as-limits.md) |
| Fixed in another file | [Postdated removals](S1-a-postdated-removal-waits-for-an-unlock.md), [a fast remover](S1-a-fast-remover-applies-a-thiefs-edits.md), [a first remover](S2-a-first-remover-that-the-stolen-device-paired.md), and 49c67af's [removals](S2-the-last-release-misreads-two-kinds-of-removal.md), [restores](L8-a-restore-on-the-last-release-is-lost-to-a-purge.md) and [checkpoints](W-a-checkpoint-of-the-last-release-has-part-of-an-edit.md) |
| A cost in time | [Over 2,048 missing chunks](H3-wanted-chunks-stop-at-64.md), [a silent peer's hour](H4-sponsors-hour-is-put-off.md), [a dropped notice](H5-devices-stop-asking.md), [a holder that does not stay to push](H7-only-the-author-pushes.md), [a flood from several addresses](S5-one-address-denies-service.md), [holes on 49c67af until it is upgraded](S3-merged-attachments-end-all-erasing.md) |
| A cost in bother | [`--split` for a large export](L1-large-export-needs-an-option.md), [an own purge listed as possible](S2-own-purge-listed-as-possible.md), [an alarm that must be acknowledged](W-the-alarm-for-a-cut-edit-went-by-what-was-stored.md), [two records at one path](W1-two-records-claim-one-path.md), [a short lie that is not proved](W4-split-of-online-devices-is-unproved.md), [tests under a stall](C1-tests-under-a-stall.md) |
| Not judged here | What is left of [a newcomer beside a restored sponsor](W-newcomer-refills-a-restored-sponsor.md), of [strangers with long chains](W2-strangers-never-meet.md), and of [rot](L7-rot-in-a-block-that-a-start-reads.md) and [other damage](L7-damage-spreads.md) |
