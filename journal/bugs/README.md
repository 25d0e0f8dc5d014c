# Bugs

One file for each bug, or for several with one cause: who found it, how it showed, the cause, the fixes that failed, the test, and the cost. All finders were models or the simulator.
The letter gives the kind: **L** lost data or a false "synced", **S** security, **W** a wrong answer, **H** an edit that does not arrive, **C** a check that fails by chance.

An open bug's test goes through `internal/knownbug`: it passes while the bug shows, and fails once it is gone. The few open ones with no test say why.
[What the fixes cost](../cost-of-the-fixes.md) has the measurements that cover several.

## Open

- [C1. Three tests failed once each on a busy machine](C1-three-tests-fail-in-a-stall.md)
- [Devices pass the idle budget in the second hour after a sponsor has gone](H4-chatter-after-a-gone-sponsor.md)
- [A newcomer never learns that it is suspended, if the removed device is far back in its chain](H4-newcomer-cannot-check-a-distant-dismissal.md)
- [Devices stop asking a silent relay, and miss that it has resumed](H5-devices-stop-asking.md)
- [Two devices that reach different servers of the list do not meet](H5-firewall-hides-shared-servers.md)
- [On very slow paths, agreement is sometimes late](H5-late-on-slow-paths.md)
- [On a slow link a password waits behind many small attachments](H5-password-waits-behind-small-attachments.md)
- [A direct link to a restarted peer stays "up" while a relay is](H5-restarted-peer-is-not-found.md)
- [One slow handshake slows every later failover on that connection](H5-slow-handshake-slows-later-failover.md)
- [A suspended `backup` freezes every other command](H6-suspended-backup-freezes-the-daemon.md)
- [A suspended autofill process can close the app's vault](H6-suspended-reader-closes-the-app.md)
- [When thousands of devices return at once, some miss the deadlines](H8-crowds-miss-the-deadlines.md)
- [L1. An export of over 1 GiB still does not import](L1-large-export-needs-an-option.md)
- [Accepting a salvaged value can move one that it never replaced into the history](L4-salvaged-value-with-a-broken-line.md)
- [A value stays held if only the third revision that carries it comes to apply](L4-third-held-copy.md)
- [A value purged with `--now` can stay in the attic, inside a peer's snapshot](L5-final-bytes-reach-the-attic.md)
- [A device that missed a record's last edits offers its older copy after the right one has come back](L5-guess-after-the-record-is-back.md)
- [A copy of an open folder that lacks `vault.tail` looks whole](L7-a-copy-without-its-tail-looks-whole.md)
- [A damaged attachment is not fetched again from a peer](L7-a-rotted-chunk-is-not-fetched-again.md)
- [`trash empty` erases a record that another device has restored](L8-emptied-trash-wipes-a-restored-record.md)
- [S1. What a device erased too early does not always come back whole](S1-after-erasing-too-early.md)
- [`undo --paper` takes back what was erased too early, and says that it found nothing](S1-taking-back-reports-failure.md)
- [S1. Three histories with holes fail since the fixes](S1-tangles-after-the-new-rule.md)
- [Removing or renewing a device undoes its latest acts, once it has signed over 448](S2-a-cut-lists-only-the-oldest-acts.md)
- [A removed device's backup can pass for the owner's](S2-a-thiefs-backup-passes-for-the-owners.md)
- [Following the advice leaves a thief's own machine paired](S2-advice-leaves-the-thiefs-device-paired.md)
- [S2. The paper key removes a thief's victim, if his clock was ahead](S2-paper-key-removes-the-thiefs-victim.md)
- [Pairing a folder again drops its removal of a thief, and hands him the new passwords](S2-rejoin-gives-the-thief-new-passwords.md)
- [S2. A removal that has missed a recovery leaves the device paired](S2-removal-misses-a-recovery.md)
- [A thief's rubbish key stops all erasing, even after his removal](S3-a-rubbish-key-stops-erasing.md)
- [Past 16,384 chunks of attachments, no purge is ever erased](S3-merged-attachments-end-all-erasing.md)
- [A purged record of version 1 returns when its folder is paired with an older vault](S3-pairing-again-drops-the-purge-of-an-old-record.md)
- [S3. A purged password comes back as held when edits are taken back from the attic](S3-purged-value-returns-from-the-attic.md)
- [A peer can show part of a very large edit](W-a-peer-shows-part-of-a-large-edit.md)
- [Renewing a disk that was put back, before it has synced, suspends the devices paired since](W-renewal-of-an-unnoticed-restore-suspends-others.md)
- [A hand-over of more than ten erased edits of one field leaves a false conflict](W1-false-conflict-after-a-hand-over.md)
- [A disk that was put back can show an old password with no sign](W2-a-restored-disk-lags-with-no-sign.md)
- [A new key's edition does not reach a peer if it has the old key's serial](W2-two-keys-sign-one-serial.md)
- [A device recovered from a removed device's backup raises `disputed` without cause](W4-false-disputed-after-a-rescue.md)
- [An honest server can be blamed](W4-honest-server-is-blamed.md)
- [A mailbox that shows online devices different boxes is not found out](W4-split-of-online-devices-is-unproved.md)
- [Two recoveries raise an alarm about the paper key that nothing ends](W4-two-recoveries-accuse-the-paper-key.md)
- [A slow clock lets the earlier of two recoveries win](W5-slow-clock-voids-the-later-recovery.md)
- [A slow clock on the remover turns a synced password into a held one](W5-slow-remover-holds-a-synced-edit.md)
- [`undo --since` goes by the author's clock, even if that is known to be wrong](W5-undo-since-trusts-a-wrong-clock.md)
- [A locked device does not warn of held values of version 1](W6-a-locked-device-does-not-warn-of-old-held-values.md)
- [The simulator fails a folder of version 1 that is paired again without ever being started](W6-a-seal-is-first-stored-by-the-heir.md)
- [After an upgrade, a removal can hold old passwords that its cut covers](W6-removal-holds-old-passwords.md)
- [The simulator's model is wrong about two kinds of upgraded history](W6-the-model-misjudges-upgrades.md)
- [A program started by `run` no longer ignores the signals that its caller ignored](W8-run-resets-ignored-signals.md)
- [What some fixes left open, and no test shows yet](remainders-with-no-test.md)

## Fixed

- [C1. `doctor` fails a peer that is about to answer](C1-doctor-judges-a-busy-peer-too-soon.md)
- [C1. Two server tests fail on a busy machine](C1-server-tests-on-a-busy-machine.md)
- [The wait for an attachment that was lost before the upgrade never ended](H-lost-attachment-of-a-seal.md)
- [H1. An absent device takes all the room in each deposit](H1-absent-device-starves-the-others.md)
- [H1. Small attachments take many syncs](H1-small-attachments-take-many-syncs.md)
- [H2. A mailbox that refused or lost a deposit does not get it again](H2-a-deposit-is-believed-unserved.md)
- [H3. The wait before erasing keeps a lost attachment's edit local-only](H3-lost-attachment-stays-local-only-again.md)
- [H3. The list of wanted chunks stops at 64](H3-wanted-chunks-stop-at-64.md)
- [H4. `join` gave up on a sponsor that was there](H4-join-gives-up-on-a-live-sponsor.md)
- [H4. A restored device waits for ever between turns](H4-restored-device-is-never-released.md)
- [H4. Waits with no end](H4-waits-with-no-end.md)
- [After a tangled history, an edit is still shown as local-only when all devices agree](H5-an-edit-stays-local-only.md)
- [With no room for an attic file, every `sync` failed](H6-attic-without-room-fails-every-sync.md)
- [A slow pipe to `attach` met auto-lock](H6-slow-pipe-meets-auto-lock.md)
- [Pushes that were owed were not sent, or were given up on](H7-pushes-are-not-sent.md)
- [`import` refused Keystead's own export](L1-export-does-not-read-back.md)
- [One large erasure made every store, and its backups, "damaged"](L1-large-erasure-ruins-every-store.md)
- [Peers refused the seals of a large upgrade, and so all that followed](L1-large-upgrade-is-refused.md)
- [A server list or an edition was stored, and then passed over in silence](L1-server-list-is-dropped.md)
- [Other things that could be written and not read](L1-stored-and-sent.md)
- [L2. A checkpoint drops an edit that it never read](L2-key-ahead-of-its-history.md)
- [L2. A locked device erases the last copy of a given-up edit](L2-timer-erases-a-last-copy.md)
- [An edit was called synced because its author was a peer](L3-author-taken-to-hold-its-edit.md)
- [L3. A joining peer confirms an edit](L3-joining-peer-confirms-an-edit.md)
- [The owner was told too soon that the old device could go](L3-old-device-can-go-too-soon.md)
- [Accepting held edits replaced the wrong values, at a quadratic cost](L4-accept-replaces-too-much.md)
- [`held discard` erased the owner's own password](L4-discard-destroys-a-twin.md)
- [Two crossed purges, one of them final, gave back half a record](L5-crossed-purge-gives-half-a-record.md)
- [A `purge --now` that failed spoilt the undoing of later purges](L5-failed-purge-now-takes-the-floor.md)
- [A final purge came back from a backup, after pairing again, or after an upgrade](L5-final-purge-comes-back.md)
- [Importing a file again doubled a record that `undo --paper` had brought back](L5-import-after-undo-duplicates.md)
- [`purge --now` ended later purges, and not the ones so far](L5-purge-now-ends-the-wrong-purges.md)
- [L5. A purge through an older daemon is final](L5-purge-through-an-older-daemon.md)
- [A folder that the second release had recovered called its attic damaged](L5-recovered-folder-calls-attic-damaged.md)
- [`undo --paper` missed records, mixed them, or gave back a thief's values](L5-undo-gives-back-the-wrong-record.md)
- [`undo --paper` passed an old password off as the purged record](L5-undo-passes-off-an-old-password.md)
- [`undo --paper --since` dated a record 1970](L5-undo-since-dates-record-1970.md)
- [Pairing a folder again deleted the only copy of a held attachment](L6-pairing-again-drops-a-held-attachment.md)
- [Pairing a folder again put its only copy out of reach](L6-pairing-again-hides-the-only-copy.md)
- [One flipped bit went unnoticed, and a save then destroyed records](L7-damage-spreads.md)
- [`doctor` and `status --check` passed a store that `backup` refused](L7-doctor-misses-a-rotted-chunk.md)
- [A failed flush of a meta page, and then a power cut, damaged the store](L7-failed-flush-then-power-cut.md)
- [A slow copy of an open folder lacked records, and said nothing](L7-slow-copy.md)
- [`resolve` and `purge` acted on values that arrived while they asked](L8-command-acts-on-what-it-never-showed.md)
- [A restore applied a thief's held password](L8-restore-applies-a-held-password.md)
- [A restore made a device on 49c67af show a replaced password](L8-restore-shows-an-old-password-on-the-last-release.md)
- [A restore stayed local-only](L8-restore-stays-local-only.md)
- [`edit` overwrote a password that arrived while the editor was open](L8-save-overwrites-an-unseen-value.md)
- [`undo` kept a bad value from before a restore](L8-undo-after-a-restore-keeps-a-bad-value.md)
- [Control-C saved half of a pipe, and an empty pipe emptied an attachment](L9-interrupt-saves-half.md)
- [`mobile` altered values on their way through JSON](L9-mobile-alters-values.md)
- [A passphrase that was confirmed did not work, and a mistyped one was never asked for again](L9-passphrase-locks-the-owner-out.md)
- [A failed `init` left a vault whose paper key nobody had seen](L9-vault-without-paper-key.md)
- [S1. A removed device's later edits apply](S1-removed-device-edits-apply.md)
- [A device listed its own purge as a `possible-purge`](S2-own-purge-listed-as-possible.md)
- [A thief's purge left no trace](S2-thiefs-purge-leaves-no-trace.md)
- [S3. Two purges that cross are never erased](S3-crossed-purges-are-never-erased.md)
- [S3. Holes and a dead peer stop all erasing](S3-holes-and-a-dead-peer.md)
- [A purge that a folder had erased was dropped when it was paired again](S3-pairing-again-drops-an-erased-purge.md)
- [A purge on a full phone was never erased](S3-purge-on-full-phone-is-never-erased.md)
- [S3 and W6. A checkpoint of an upgraded vault forgets what was ended](S3-purged-old-value-returns-held.md)
- [Secrets stayed open, on the screen or on the disk](S4-secrets-exposed.md)
- [One address could fill a mailbox, or use up a device's knocks](S5-one-address-denies-service.md)
- [`recover --keep-others` on a restored folder suspended the devices paired since](W-recovery-of-a-restored-folder-suspends-others.md)
- [A lost copy of an attachment hid the good one](W1-equal-attachment-hides-a-good-one.md)
- [`get` printed an old password with no warning when two records claimed its path](W1-two-records-claim-one-path.md)
- [A peer that lagged was looked for on servers that it did not use](W2-lagging-peer-is-looked-for-elsewhere.md)
- [W2. A deposit of version 1 is dropped if an attachment did not fit](W2-old-deposit-with-a-large-attachment.md)
- [W2. `sync` exits 0 on a device that is behind](W2-sync-exits-0-while-behind.md)
- [A password that had outlived a purge was erased by the next `set`](W3-survivor-of-a-purge-has-no-history.md)
- [`undo` left a path to the record's rival](W3-undo-gives-a-path-to-a-rival.md)
- [`undo` left the bad value, or dropped a good one](W3-undo-leaves-the-bad-value.md)
- [`undo` of an edit that had crossed a delete overruled the delete](W3-undo-overrules-a-delete.md)
- [Two undos in a row left a path to the record's rival](W3-undo-step-by-step-gives-a-path-to-a-rival.md)
- [`undo` of one device's restore took back another's too](W3-undo-trashes-a-record-restored-twice.md)
- [`undo` of a delete and a restore put the record in the trash](W3-undo-trashes-a-record-that-beat-a-delete.md)
- [W4. A device takes its own deposit for a copy's](W4-own-deposit-raises-restored.md)
- [W4. A restored device signs a grant, and forks itself](W4-restored-device-forks-itself.md)
- [W4. A locked device does not warn of a held edit that was given up](W4-settle-covers-a-given-up-edit.md)
- [The edits of a paired folder of format 1 were held when it was paired again](W6-old-folder-paired-again-is-held.md)
- [W6. Warnings blamed a key for missing history, and `status --check` passed while joining](W6-warnings-blame-a-key-for-missing-history.md)
- [An export that lacked edits passed for whole](W7-export-passes-for-whole.md)
- [Import and export changed values without a word](W7-import-changes-values.md)
- [Import skipped entries of which the vault lacked a part](W7-import-skips-what-the-vault-lacks.md)
- [Two imports mixed unrelated records, and an imported accent made two fields](W7-imports-mix-and-double.md)
- [Commands that lost a change, ignored a flag or stopped halfway](W8-commands-that-did-something-else.md)
- [A failed `backup` left an empty file under the backup's name](W8-failed-backup-leaves-empty-file.md)
- [The git helper gave out and trashed the wrong login](W8-git-helper-matching.md)
- [The git helper wrote a token over the owner's record in `git/`](W8-git-store-overwrites-owners-record.md)
- [A refused newcomer was told that nobody had answered](W8-refusal-never-reaches-the-newcomer.md)
- [A mailbox hung at its first write, ran out of files, or emptied a later store; a fetch leaked its socket](servers-start-and-descriptors.md)
