# Bugs

One file for each bug, or for several with one cause: who found it, how it showed, the cause, the fixes that failed, the test, and the cost. All finders were models or the simulator.
The letter gives the kind: **L** lost data or a false "synced", **S** security, **W** a wrong answer, **H** an edit that does not arrive, **C** a check that fails by chance.

[The known issues](../../docs/known-issues.md) give the open ones in a user's words. An open bug's test goes through `internal/knownbug`: it passes while the bug shows, and fails once it is gone. The few open ones with no test say why.
[What the fixes cost](../cost-of-the-fixes.md) has the measurements that cover several.

## Open

- [A device that misses a move for a week calls its edits left](a-device-that-misses-a-move-calls-an-edit-left.md)
- [A removed device's second newcomer calls an edit left that nobody reads](a-sibling-hides-word-of-a-removal.md)
- [A large edit never passes a gateway, and holds up later ones](a-large-edit-never-passes-a-gateway.md)
- [A left edit is given up once its parts were withheld, and `sync` does not ask again](a-withheld-left-edit-is-given-up.md)
- [Dripping servers hold a transfer beside a quick mailbox](dripping-servers-hold-a-transfer.md)
- [The search for the one path that works can be late](the-search-for-a-path-can-be-late.md)
- [A backup that skips an edition cannot find a backlog that was left there](a-skipped-edition-hides-a-backlog.md)
- [A disk that is put back whole can sync without its own left edit](a-restored-disk-syncs-without-its-left-edit.md)
- [A device that is killed just after `sync` forgets what it has promised](a-kill-erases-a-fresh-promise.md)
- [`purge --now` takes a device's confirmed edits out of the mailboxes](a-final-purge-drops-confirmed-left-edits.md)
- [A locked thief can end the use of a server that his device had offered](a-locked-thief-ends-an-offered-mailbox.md)
- [A removed device can still use the server of `daemon --serve`](a-removed-device-keeps-the-home-servers-token.md)
- [An attachment fills a phone's disk](an-attachment-fills-a-phones-disk.md)
- [Six faults that the manual had filed as limits](C3-faults-that-were-filed-as-limits.md)
- [A vault of several times the quota takes as many turns to erase](H10-a-vault-of-many-quotas-takes-many-turns.md)
- [On very slow paths, agreement is sometimes late](H5-late-on-slow-paths.md)
- [Beside a device on 49c67af: its `undo` applies a thief's password, and two waits do not end](S1-beside-a-device-on-the-last-release.md)
- [What a thief wrote after an unreadable edit stays on disk, though it is purged](S3-edits-after-a-rubbish-key-stay-on-disk.md)
- [Beside a hung mailbox, `sync` ended before it met a stranger](W2-a-short-sync-never-meets-a-stranger.md)
- [A program started by `run` no longer ignores the signals that its caller ignored](W8-run-resets-ignored-signals.md)
- [A crowd is still late when most servers die, and collapses on a starved host](a-crowd-is-late-or-collapses.md)
- [Ports that close together pass for a crowd](ports-that-close-together-pass-for-a-crowd.md)
- [A notice that a mailbox drops is not made up until the next round](a-dropped-notice-waits-for-the-next-round.md)
- [A removed device's late edit can still apply, and is then in doubt](a-late-edit-can-still-apply.md)
- [Damage to both copies of an act or a seal cost more than was in them](a-lost-sector-can-cost-a-sole-device-more.md)
- [After some 60 renewals, a newcomer is not told that it is suspended](a-newcomer-beyond-the-welcome-is-not-told.md)
- [While a restored device waits for a gone peer, its other peer shows edits as local-only](a-restored-devices-wait-keeps-its-peer-local-only.md)
- [A removed device under new keys can fail a newcomer's `sync` for a week](a-thief-poses-as-a-stranger.md)
- [A thief can use up a vault's identities](a-thief-uses-up-the-identities.md)
- [An accepted value outlives a purge by 0.6.0](an-accepted-value-outlives-a-purge-by-0.6.0.md)
- [A disk that goes back to 0.7.0 writes over what 0.8.0 had left in its slot](an-earlier-release-overwrites-a-left-edit.md)
- [An edit can expire early behind a large backlog](an-edit-expires-early-behind-a-large-backlog.md)
- [An edit takes minutes if only the outer mailboxes deliver](an-edit-is-late-through-the-outer-mailboxes.md)
- [An idle device spends more than its budget while a peer is away](idle-budget-is-missed-while-a-peer-is-away.md)
- [Servers that pass only some traffic, and lies that convict nobody](lies-and-narrow-paths-that-are-still-open.md)
- [One address can use up a month's traffic, and could fill a small disk](one-address-uses-up-a-month-or-a-small-disk.md)
- [One client can spend what all gateways together may add to a mailbox](one-client-spends-what-all-gateways-may-add.md)
- [`purge --now` does not name the backups from before a new paper key](purge-now-omits-backups-from-before-a-move.md)
- [Rare scripts that the model rejects](rare-scripts-that-the-model-rejects.md)
- [Rare failures of the simulator that have no holes](remainders-from-long-sweeps.md)
- [What fixed bugs have left](remainders-of-fixed-bugs.md)
- [Small faults that have no test yet](small-faults-with-no-test.md)
- [The ssh-agent cannot read a key in most of OpenSSH's other ciphers](ssh-agent-lacks-some-ciphers.md)
- [Two tests each failed once on an overloaded machine](two-tests-failed-once-under-load.md)
- [With fourteen mailboxes and faulty datagrams, a device can pass the idle budget](untraced-chatter-on-fourteen-mailboxes.md)
- [Scripts in which devices do not settle in time](untraced-scripts-that-do-not-settle.md)
- [Two rare ends of a recovery fail the simulator's checks](two-rare-ends-of-a-recovery.md)
- [A purged login comes back with the next CSV file](a-purged-row-comes-back.md)
- [Three nuisances of git's helper](three-nuisances-of-gits-helper.md)
- [What a whole import still gets wrong](what-a-whole-import-still-gets-wrong.md)
- [A server's rate limit gives an upload a fifth of that rate, or ends it](a-rate-limit-starves-an-upload.md)
- [A relay with a rate limit holds up an import, and the next password, beside idle mailboxes](a-rate-limited-relay-holds-up-an-import.md)
- [An edit takes up to 65 s after a NAT has forgotten one idle connection](a-nat-forgets-one-idle-connection.md)
- [A server's log does not name four limits when they are reached](reached-limits-are-not-logged.md)
- [After a recovery beside a dead publisher, a new device has a false doubt `sealed`](a-dead-publisher-gives-a-newcomer-a-false-doubt.md)
- [`status` counts fields in conflict as records](status-counts-fields-as-records.md)
- [A pool's keeper refuses a healthy server with two addresses and `--address-connections 2`](the-keeper-refuses-a-server-with-few-connections.md)
- [`daemon restart` from another folder leaves no daemon, if a flag has a relative path](restart-from-another-folder-leaves-no-daemon.md)
- [Importing a split export into its own vault adds a second login](a-split-export-adds-a-second-login.md)
- [`devices retire` on 0.8.0 waits for ever for an upgraded heir, beside a lost attachment](an-old-leaver-waits-beside-a-lost-attachment.md)
- [With no daemon, `status` can misjudge the backup folder after a move or an upgrade](status-misjudges-backups-with-no-daemon.md)
- [Seeds of the check of left edits that still fail](seeds-of-the-left-edit-check-that-still-fail.md)

## Limits

Each of these has the argument why no program could do better, a second reading of that by a model, and a passing test of the safe side. None of them was fixed.

- [A vault in which an earlier release erased too early can still lose an edit, or show an old password](L11-what-an-earlier-release-erased-too-early.md)
- [An honest server can be blamed](W4-honest-server-is-blamed.md)
- [`undo --since` passes over an edit that this device made while its own clock was slow](W5-undo-since-misses-an-edit-under-a-slow-clock.md)
- [A device that has not heard of a removal gives the thief new edits](a-device-that-has-not-heard-feeds-a-thief.md)
- [A mailbox that claims an early expiry is not convicted](a-false-expiry-is-not-convicted.md)
- [A move cannot take along what its device has not heard](a-move-that-does-not-wait.md)
- [A new device takes a checkpoint on its author's word](a-newcomer-takes-a-checkpoint-on-trust.md)
- [A synced edit is held if its device's remover lacked it](a-synced-edit-is-held-if-the-remover-lacked-it.md)
- [A throwaway copy of a folder makes an edit count as synced](a-throwaway-copy-acknowledges-an-edit.md)
- [A whole disk that is put back shows old passwords with no doubt](a-whole-disk-put-back-raises-no-alarm.md)
- [`add --generate` ignores a password that reaches its stdin after a second](add-generate-misses-late-input.md)
- [After `purge --history`, an import cannot tell a purged password from a new one](an-import-cannot-tell-a-purged-password-from-a-new-one.md)
- [A passkey from KeePassXC before 2.7.12 signed in with a changed backup flag](an-imported-passkey-changes-its-backup-flag.md)
- [Edits far below a cut whose tip is lost are held, though the remover had them](edits-far-below-a-lost-cut-are-held.md)
- [Left edits are missing, with the doubt `no-key`, after both devices are put back](left-edits-stay-without-a-key-after-restores.md)
- [New keys with no sync suspend the devices that a disk has forgotten](new-keys-with-no-sync-suspend-forgotten-devices.md)
- [Three or more restores can pass for a copy](restores-alone-can-pass-for-a-copy.md)

## Fixed

- [A muster's greeting was answered on a relay that its sender had left](a-greeting-is-answered-on-a-closed-relay.md)
- [After an outage, an author that was awake was taken for a sleeper](an-awake-author-is-taken-for-a-sleeper.md)
- [Idle devices kept a mailbox overloaded](idle-devices-keep-a-mailbox-overloaded.md)
- [A slot dropped left pages that only seemed to be replaced](a-slot-drops-pages-that-only-seem-replaced.md)
- [A mailbox that had lost its ticket keys never recovered](a-mailbox-without-its-ticket-keys-never-recovers.md)
- [A device that seldom gets its processor leaves silent servers late](a-throttled-device-leaves-silent-servers-late.md)
- [Left edits that the random check still sees lost or missed](left-edits-that-are-still-missed.md)
- [Peers do not fetch the left edit of a folder that has run beside its copy](peers-do-not-fetch-a-copys-left-edit.md)
- [Two recoveries of one backup do not meet in a vault that has only own servers](two-recoveries-do-not-meet-on-own-servers.md)
- [A sweep ended before it had what a removed device had left](a-sweep-ends-too-soon.md)
- [`sync` called an edit left where nobody would read it](an-edit-is-called-left-where-nobody-reads.md)
- [A recovery from a removed device's backup missed the later servers](a-recovery-misses-the-later-servers.md)
- [A newcomer trusted the echo of a sponsor that was behind](a-newcomer-trusts-the-echo-of-a-sponsor-that-is-behind.md)
- [A device remembered every box that it had swept](a-sweep-remembers-every-box.md)
- [The paper key did not bring a left edit](the-paper-key-did-not-bring-a-left-edit.md)
- [A left edit is lost if all who confirmed it are put back](a-confirmed-edit-dies-with-its-holders.md)
- [A mailbox that ran short of room lost an edit that had been called left](a-mailbox-short-of-room-loses-a-left-edit.md)
- [A move forgot a missing attachment, and a second one split the vault](a-move-forgets-an-attachment-or-splits-the-vault.md)
- [A peer passes over a left edit, since its restored author has counted past it](a-peer-passes-over-a-slot-by-its-counter.md)
- [A peer's answer ends a restored device's doubt, though its slots are unread](a-peers-answer-ends-the-doubt-of-unread-slots.md)
- [A restored device is left with no peer, and never catches up by mailbox](a-restored-device-is-left-with-no-peer.md)
- [A restored device loses a left file on a tight disk, or calls one left that it lacks](a-restored-device-loses-a-file-on-a-tight-disk.md)
- [After a recovery, a newcomer doubted a sleeping peer for no reason](a-swept-strangers-slot-passes-for-a-sleepers.md)
- [A thief shed the blame by removing his earlier keys](a-thief-sheds-his-earlier-keys.md)
- [A thief's edits were held again after the owner had discarded them](a-thiefs-edits-are-held-again-after-a-discard.md)
- [20,000 devices that return at once on one machine were later than with 0.7.0](a-week-offline-overloads-more-than-before.md)
- [A failure from hours ago put the usual relay behind every untried path](an-old-failure-outranks-the-usual-relay.md)
- [A lost device's slot counted as read past a bound, or after a week](an-unfinished-reading-counts-as-read.md)
- [A left edit was lost if every remaining device was newer than it](a-newcomer-cannot-open-a-lost-devices-slot.md)
- [A lost device's attachment was given up on a tight disk](a-lost-devices-attachment-is-given-up-on-a-tight-disk.md)
- [New servers abandon a restored device's unread slot](new-servers-abandon-an-unread-slot.md)
- [Short syncs never finished reading a lost device's slot](short-syncs-never-finish-a-lost-devices-slot.md)
- [After any removal, an older backup could not open a left edit](a-left-edits-grant-is-in-no-slot.md)
- [A recovery never read the devices that its backup lacks](a-recovery-misses-devices-that-its-backup-lacks.md)
- [A lost device's edit was dropped if its grant was read later](a-lost-devices-edit-is-dropped-before-its-grant-comes.md)
- [A machine that `renew --keep-old` made was taken for its original](a-copy-is-taken-for-its-original.md)
- [After a copy's renewal, a restored device writes over its left edit](a-copys-renewal-hides-a-left-edit.md)
- [A move to a new paper key abandons the device's own slot](a-move-abandons-its-own-slot.md)
- [`sync` gives a wrong date for left edits](left-until-has-a-wrong-date.md)
- [A thief's renames pushed out the notice of his pairing](renames-push-out-a-notice.md)
- [`sync` succeeded without a left edit, or failed for nothing, as servers changed](sites-that-a-sync-forgot.md)
- [A remover, or a recovery, did not read every site](a-remover-reads-too-few-sites.md)
- [A recovery's `sync` succeeded on mailboxes that the vault had left](a-recovery-hears-of-no-later-edition.md)
- [A keeper that is put back from a backup signs before it has caught up, and a sync could then miss an edit](a-restored-keeper-signs-before-it-has-caught-up.md)
- [A keeper whose date was ahead dropped a leaving mailbox, and kept a dead server listed](a-keepers-wrong-clock.md)
- [What a lost device had left is never read once it is removed](a-lost-devices-left-edit-is-never-read.md)
- [A device that follows a new paper key forgets to read a removed device's slots](a-follower-forgets-unread-slots.md)
- [One mailbox could make a device upload without end](a-mailbox-makes-a-device-upload-without-end.md)
- [If a remover is lost before it reads, nobody reads the removed device's slots](a-remover-is-lost-before-it-reads.md)
- [A browser never asked the keeper, and was cut off once its servers had left](a-browser-never-asks-the-keeper.md)
- [C1. `doctor` fails a peer that is about to answer](C1-doctor-judges-a-busy-peer-too-soon.md)
- [C1. Two server tests fail on a busy machine](C1-server-tests-on-a-busy-machine.md)
- [C1. The proxy's test counted the kernel's answer to a closed socket](C1-the-kernel-answers-a-closed-socket.md)
- [C1. `sync` gave up on mailboxes whose disk was busy](C1-sync-gives-up-on-a-busy-disk.md)
- [C1. Tests that a stall of the disk failed](C1-tests-under-a-stall.md)
- [C1. Three tests failed once each on a busy machine](C1-three-tests-fail-in-a-stall.md)
- [The simulator's `silence` counts the calls that follow a late confirmation](C2-a-late-confirmation-falls-in-the-idle-hour.md)
- [The lab counted a late file as lost, and passed runs in which vaults were cut off](C2-a-late-file-counts-as-lost.md)
- [A stolen device stores its puppet's removal on a removed device's word](C2-a-stolen-device-stores-its-puppets-removal.md)
- [Excuses in the checks hide faults](C2-excuses-hide-faults.md)
- [Some planted bugs were no longer caught](C2-planted-bugs-go-uncaught.md)
- [The simulator failed right behaviour in two kinds of tangle](C2-the-model-misjudges-two-tangles.md)
- [The simulator failed right behaviour after a purge, a recovery and a pairing](C2-the-simulator-misjudges-a-purge-a-stranger-and-a-pairing.md)
- [C3. The manual contradicts itself](C3-the-manual-contradicts-itself.md)
- [A lying mailbox stays unconvicted for hours if an honest one brings the edit at once](H-a-quick-answer-spares-a-lying-mailbox.md)
- [Every read scanned the vault once anything was held](H-a-read-scans-the-vault-beside-held-edits.md)
- [The wait for an attachment that was lost before the upgrade never ended](H-lost-attachment-of-a-seal.md)
- [Word of removals that outgrew the quota was written for ever](H-word-of-removals-outgrows-the-quota.md)
- [A restored device whose new edits pass the quota never agrees by mailbox](H1-a-branch-larger-than-the-quota-stalls.md)
- [H1. A part that was larger than its peer's share never fitted beside an absent peer](H1-a-large-part-never-fits-beside-an-absent-peer.md)
- [Attachments are never deposited once their mailbox has gone on standby](H1-a-stand-in-keeps-the-attachments-turn.md)
- [H1. An absent device takes all the room in each deposit](H1-absent-device-starves-the-others.md)
- [A restored device never got two acts, and stayed `restored`](H1-an-act-under-a-base-is-never-sent.md)
- [An attachment or a snapshot did not arrive while devices only took turns](H1-attachments-stall-in-turns.md)
- [Edits stay local-only while locked devices take turns](H1-edits-stay-local-only-in-turns.md)
- [After `renew`, a device showed an old password with no warning](H1-new-keys-cannot-open-a-deposit.md)
- [A restored device that only took turns was refilled late, or not for a week](H1-restored-device-is-not-refilled-in-turns.md)
- [H1. Small attachments take many syncs](H1-small-attachments-take-many-syncs.md)
- [Devices that take turns at a small quota do not agree, after many pairings](H10-turns-stall-at-a-small-quota.md)
- [A restored disk that had been removed could not recover and keep the others](H11-a-restored-and-removed-disk-cannot-keep-the-others.md)
- [The first sync with new keys ended while a peer was still learning them](H11-the-first-sync-with-new-keys-ends-too-soon.md)
- [H2. A mailbox that refused or lost a deposit does not get it again](H2-a-deposit-is-believed-unserved.md)
- [Full mailboxes get no stand-in](H2-full-mailboxes-get-no-stand-in.md)
- [A locked device calls a removed device's purged attachment local-only](H3-a-locked-device-calls-a-purged-attachment-local-only.md)
- [A lost attachment that was removed is still "to come" while a device is away, or devices take turns](H3-a-removed-attachment-waits-for-an-absent-device.md)
- [After a forked upgrade, a device goes on showing one edit as local-only](H3-a-seal-stays-local-only-after-a-fork.md)
- [Edits stayed local-only although a peer had as much](H3-edits-that-a-peer-has-stay-local-only.md)
- [Edits stayed local-only beside a locked peer that used a false checkpoint](H3-local-only-beside-a-locked-peer-and-a-lie.md)
- [H3. The wait before erasing keeps a lost attachment's edit local-only](H3-lost-attachment-stays-local-only-again.md)
- [H3. The list of wanted chunks stops at 64](H3-wanted-chunks-stop-at-64.md)
- [Four things still waited for a lost attachment that had been removed](H3-what-waits-for-an-unawaited-attachment.md)
- [A chain that was cut short of a recovery's past proved nothing](H4-a-chain-is-cut-short-at-a-recovery.md)
- [A pairing code names only dead servers](H4-a-code-names-only-dead-servers.md)
- [In a vault that has had some 400 devices, a removed one cannot come back by mailbox alone](H4-a-large-roll-does-not-bring-its-signer-back-by-mailbox.md)
- [A disk that is put back and removes its only peer may not get word to it](H4-a-restored-disk-removes-its-only-peer.md)
- [A thief's many renewals keep a sleeper from hearing a remover that has new keys](H4-a-thiefs-renewals-hide-a-renewed-remover.md)
- [Devices pass the idle budget in the second hour after a sponsor has gone](H4-chatter-after-a-gone-sponsor.md)
- [After two removals that cross, devices repeat a dismissal every 26 seconds](H4-crossed-removers-repeat-a-dismissal.md)
- [H4. `join` gave up on a sponsor that was there](H4-join-gives-up-on-a-live-sponsor.md)
- [After new keys, a recovered device suspended what a known peer had paired](H4-new-keys-forget-who-has-answered.md)
- [A newcomer never learns that it is suspended, if the removed device is far back in its chain](H4-newcomer-cannot-check-a-distant-dismissal.md)
- [H4. A newcomer signs its empty hand-over before it grants its keys](H4-newcomer-signs-before-it-grants.md)
- [By bundles alone, a sponsor never hears that the folder which it paired again had removed it](H4-no-bundle-tells-a-removed-sponsor.md)
- [H4. A restored device waits for ever between turns](H4-restored-device-is-never-released.md)
- [Devices with running copies were not quiet in an idle hour](H4-running-copies-chatter.md)
- [H4. A newcomer waits more than an hour for a sponsor that has gone](H4-sponsors-hour-is-put-off.md)
- [H4. Waits with no end](H4-waits-with-no-end.md)
- [Word of a removal counts as left, though its check-in never arrived](H4-word-of-a-removal-is-lost-on-its-way.md)
- [A running copy takes its folder's lease, and the folder never notices](H5-a-copy-takes-its-folders-lease.md)
- [A password waited behind the upload of a large snapshot](H5-a-password-waits-for-a-snapshot.md)
- [A device that was behind rewrote its slot without end after its clock went back](H5-a-slow-clock-rewrites-a-slot-without-end.md)
- [After a kill, `sync` could exit 4 beside a peer that was online](H5-a-transfer-waits-for-a-killed-process.md)
- [A phone's short wakes put off its peers' deposits](H5-a-wake-is-timed-as-a-late-answer.md)
- [After a tangled history, an edit is still shown as local-only when all devices agree](H5-an-edit-stays-local-only.md)
- [An edition of the server list was not passed on between devices that took turns](H5-an-edition-waits-between-turns.md)
- [A small attachment waits for a snapshot that no record needs](H5-attachment-waits-behind-a-snapshot.md)
- [Devices stop asking a silent relay, and miss that it has resumed](H5-devices-stop-asking.md)
- [A far reader waits for each silent peer in turn](H5-far-reader-waits-for-silent-peers.md)
- [Far readers take turns on an idle link](H5-far-readers-wait-their-turn.md)
- [Two devices that reach different servers of the list do not meet](H5-firewall-hides-shared-servers.md)
- [Greedy tenants starve their neighbours, and overload makes every answer late](H5-greedy-tenants-starve-their-neighbours.md)
- [A name in `.local` does not resolve](H5-local-name-does-not-resolve.md)
- [Nine ways in which an edit is late on a real network](H5-nine-delays-on-real-networks.md)
- [H5. A device's own edit, or its proof against a mailbox, was not deposited for ten seconds](H5-own-edit-waits-for-another-author.md)
- [On a slow link a password waits behind many small attachments](H5-password-waits-behind-small-attachments.md)
- [A peer answers from another address than the one that was asked](H5-peer-answers-from-another-address.md)
- [Only the first address of a name is tried](H5-peer-name-with-two-addresses.md)
- [A direct link to a restarted peer stays "up" while a relay is](H5-restarted-peer-is-not-found.md)
- [One slow handshake slows every later failover on that connection](H5-slow-handshake-slows-later-failover.md)
- [A mailbox's slow disk shrinks uploads](H5-slow-mailbox-disk-shrinks-uploads.md)
- [`sync` gives up before the third name server is asked](H5-sync-gives-up-before-the-third-name-server.md)
- [A full disk was not recognised on Windows, nor a full quota anywhere but in the mailbox](H6-a-full-disk-is-not-recognised.md)
- [A rewrite of the store that lacked room filled the disk at every open](H6-a-rewrite-without-room-fills-the-disk.md)
- [With no room for an attic file, every `sync` failed](H6-attic-without-room-fails-every-sync.md)
- [Checkpoints piled up beside an absent device](H6-checkpoints-pile-up-beside-an-absent-device.md)
- [Free space was overstated on some file systems](H6-free-space-is-overstated.md)
- [`lock` failed a command that had a passphrase to give](H6-lock-fails-a-running-command.md)
- [Root's `sync` locked the vault's owner out](H6-roots-sync-locks-the-owner-out.md)
- [A slow pipe to `attach` met auto-lock](H6-slow-pipe-meets-auto-lock.md)
- [A suspended `backup` freezes every other command](H6-suspended-backup-freezes-the-daemon.md)
- [A suspended autofill process can close the app's vault](H6-suspended-reader-closes-the-app.md)
- [A sleeping phone was not woken if an edit's author could not reach the push service](H7-only-the-author-pushes.md)
- [What the paper key or an earlier identity had signed woke nobody](H7-other-signers-news-is-not-pushed.md)
- [Pushes that were owed were not sent, or were given up on](H7-pushes-are-not-sent.md)
- [When thousands of devices return at once, some miss the deadlines](H8-crowds-miss-the-deadlines.md)
- [`import` refused Keystead's own export](L1-export-does-not-read-back.md)
- [L1. An export had more attachments than a vault takes](L1-export-passes-the-limit-of-chunks.md)
- [L1. `export` wrote a file that `import` refused](L1-export-writes-what-import-refuses.md)
- [One large erasure made every store, and its backups, "damaged"](L1-large-erasure-ruins-every-store.md)
- [L1. An export of over 1 GiB did not import](L1-large-export-needs-an-option.md)
- [Peers refused the seals of a large upgrade, and so all that followed](L1-large-upgrade-is-refused.md)
- [A server list or an edition was stored, and then passed over in silence](L1-server-list-is-dropped.md)
- [A split export lost part of a very long history](L1-split-export-loses-history.md)
- [Other things that could be written and not read](L1-stored-and-sent.md)
- [A device that is not upgraded yet still drops old values for all](L10-an-earlier-release-still-drops-old-values.md)
- [Eleven rejected passwords and an unrelated purge erased the one in force](L10-retries-erase-the-working-password.md)
- [A purged password came back when holes were repaired](L11-a-purged-value-returns-with-a-repair.md)
- [An upgrade took a thief's removal as confirmed, and his purges then stood](L11-an-upgrade-confirms-a-thiefs-removal.md)
- [A device that had erased too early raised no alarm, if its peers had already given the edits up](L11-no-alarm-for-edits-that-peers-gave-up.md)
- [After an upgrade, the attic expired with the last copy of an edit](L11-the-attic-expires-after-the-upgrade.md)
- [Weeks beside a removed device lost an edit, called one synced, and brought back old values](L11-weeks-beside-a-removed-device.md)
- [A device gave up edits, if it was handed an agreed checkpoint and no device that agreed was left](L12-a-checkpoint-outlives-all-who-agreed.md)
- [Old values were lost with a snapshot that had become unusable](L12-old-values-are-not-salvaged.md)
- [A piece of an erased snapshot could leave the disk without passing through the attic](L13-a-shared-piece-skips-the-attic.md)
- [Following again left an attachment behind](L14-a-second-follow-leaves-an-attachment-behind.md)
- [The vault that a device had left took edits, and was then deleted](L14-the-old-store-confirms-and-is-deleted.md)
- [L2. A checkpoint drops an edit that it never read](L2-key-ahead-of-its-history.md)
- [L2. A locked device erases the last copy of a given-up edit](L2-timer-erases-a-last-copy.md)
- [A folder that was paired again vouched for itself](L3-a-folder-paired-again-vouches-for-itself.md)
- [Beside a lost attachment, "synced" was wrong both ways](L3-a-gap-passes-for-an-acknowledgement.md)
- [A seal was deposited without its edits, and others then waited for them without end](L3-a-seal-is-deposited-without-its-edits.md)
- [An attachment was taken for lost while a silent device had it](L3-a-silent-holders-attachment-is-taken-for-lost.md)
- [An absent device's attachment was taken for lost](L3-an-absent-devices-attachment-is-taken-for-lost.md)
- [An earlier attachment is lost if it arrives just as another device gives it up](L3-an-old-word-gives-up-a-file-that-came-since.md)
- [An edit was called synced because its author was a peer](L3-author-taken-to-hold-its-edit.md)
- [L3. A joining peer confirms an edit](L3-joining-peer-confirms-an-edit.md)
- [The owner was told too soon that the old device could go](L3-old-device-can-go-too-soon.md)
- [A guess that a checkpoint has kept can move a concurrent password into the history](L4-a-kept-guess-ends-a-concurrent-value.md)
- [Accepting held edits replaced the wrong values, at a quadratic cost](L4-accept-replaces-too-much.md)
- [`held discard` erased the owner's own password](L4-discard-destroys-a-twin.md)
- [Accepting a salvaged value can move one that it never replaced into the history](L4-salvaged-value-with-a-broken-line.md)
- [A value stays held if only the third revision that carries it comes to apply](L4-third-held-copy.md)
- [A full disk deletes the earlier store, with nothing in its place](L5-a-full-disk-drops-the-earlier-store.md)
- [A later seal of version 1 took a value that was purged with `--now` to the attic](L5-a-later-seal-takes-final-bytes-to-the-attic.md)
- [Two crossed purges, one of them final, gave back half a record](L5-crossed-purge-gives-half-a-record.md)
- [A `purge --now` that failed spoilt the undoing of later purges](L5-failed-purge-now-takes-the-floor.md)
- [A value purged with `--now` can stay in the attic, inside a peer's snapshot](L5-final-bytes-reach-the-attic.md)
- [A final purge came back from a backup, after pairing again, or after an upgrade](L5-final-purge-comes-back.md)
- [A device that missed a record's last edits offered its older copy after the right one had come back](L5-guess-after-the-record-is-back.md)
- [Importing a file again doubled a record that `undo --paper` had brought back](L5-import-after-undo-duplicates.md)
- [After `recover` in the same folder, a lost attic file was not named](L5-lost-attic-unnamed-after-recover.md)
- [`purge --now` ended later purges, and not the ones so far](L5-purge-now-ends-the-wrong-purges.md)
- [L5. A purge through an older daemon is final](L5-purge-through-an-older-daemon.md)
- [A folder that the second release had recovered called its attic damaged](L5-recovered-folder-calls-attic-damaged.md)
- [`undo --paper` gives no attachments in a folder that 49c67af paired again](L5-the-upgrade-seals-purged-attachments-away.md)
- [`undo --paper` missed records, mixed them, or gave back a thief's values](L5-undo-gives-back-the-wrong-record.md)
- [`undo --paper` passed an old password off as the purged record](L5-undo-passes-off-an-old-password.md)
- [`undo --paper --since` dated a record 1970](L5-undo-since-dates-record-1970.md)
- [A tight disk keeps a store that the old passphrase opens, and every command fills it](L5-what-a-tight-disk-leaves.md)
- [Edits of version 1 vanished when only a spoilt checkpoint had read their seal](L6-a-seal-survives-only-in-a-spoilt-checkpoint.md)
- [The purge of a parted twin takes a synced password out of the history](L6-a-twins-purge-forgets-a-held-value.md)
- [A held attachment was given up while its folder was handing it over](L6-held-attachment-is-given-up-during-a-hand-over.md)
- [Old values leave the history after a week beside a removed device](L6-old-values-under-a-spoilt-checkpoint.md)
- [Pairing a folder again deleted the only copy of a held attachment](L6-pairing-again-drops-a-held-attachment.md)
- [Pairing a folder again put its only copy out of reach](L6-pairing-again-hides-the-only-copy.md)
- [A replaced attachment, and its removal, vanish from the history on every device](L6-values-replaced-while-held-leave-the-history.md)
- [A pairing that version 1 began kept the earlier store out of reach](L6-version-1-pairing-hides-the-earlier-store.md)
- [A copy of an open folder that lacks `vault.tail` looks whole](L7-a-copy-without-its-tail-looks-whole.md)
- [A damaged attachment is not fetched again from a peer](L7-a-rotted-chunk-is-not-fetched-again.md)
- [A rotted spine stops a device that must look inside it](L7-a-rotted-spine-beside-a-lagging-peer.md)
- [A snapshot that rotted before any peer had it was never replaced](L7-an-unshared-snapshot-rots.md)
- [One flipped bit went unnoticed, and a save then destroyed records](L7-damage-spreads.md)
- [`doctor` and `status --check` passed a store that `backup` refused](L7-doctor-misses-a-rotted-chunk.md)
- [A failed flush of a meta page, and then a power cut, damaged the store](L7-failed-flush-then-power-cut.md)
- [One rotted bit in a spine kept the vault from opening](L7-rot-in-a-block-that-a-start-reads.md)
- [A slow copy of an open folder lacked records, and said nothing](L7-slow-copy.md)
- [A restore that crossed an emptied trash lost the record's old passwords](L8-a-crossed-restore-loses-old-passwords.md)
- [A restore that is made on 49c67af is lost to a purge that crosses it](L8-a-restore-on-the-last-release-is-lost-to-a-purge.md)
- [`resolve` and `purge` acted on values that arrived while they asked](L8-command-acts-on-what-it-never-showed.md)
- [`trash empty` erases a record that another device has restored](L8-emptied-trash-wipes-a-restored-record.md)
- [A restore applied a thief's held password](L8-restore-applies-a-held-password.md)
- [A restore made a device on 49c67af show a replaced password](L8-restore-shows-an-old-password-on-the-last-release.md)
- [A restore stayed local-only](L8-restore-stays-local-only.md)
- [`edit` overwrote a password that arrived while the editor was open](L8-save-overwrites-an-unseen-value.md)
- [The page's dialogs acted on records and files that they had not shown](L8-the-page-acts-on-what-it-never-showed.md)
- [`undo` kept a bad value from before a restore](L8-undo-after-a-restore-keeps-a-bad-value.md)
- [Control-C saved half of a pipe, and an empty pipe emptied an attachment](L9-interrupt-saves-half.md)
- [`mobile` altered values on their way through JSON](L9-mobile-alters-values.md)
- [A passphrase that was confirmed did not work, and a mistyped one was never asked for again](L9-passphrase-locks-the-owner-out.md)
- [`set < id_ed25519` dropped the last byte, and OpenSSH refused the key](L9-set-breaks-an-ssh-key.md)
- [The page saved line ends that nobody meant](L9-the-page-changes-line-ends.md)
- [A failed `init` left a vault whose paper key nobody had seen](L9-vault-without-paper-key.md)
- [A fast clock on the remover applies a thief's edits](S1-a-fast-remover-applies-a-thiefs-edits.md)
- [A replaced value returns from a drawer, after a locked device has erased](S1-a-locked-device-has-no-lines.md)
- [Allowing for a remover's slow clock applied a thief's edits](S1-a-measured-clock-applies-a-thiefs-edits.md)
- [A thief kept his own machine's edits in time by removing it with a later date](S1-a-postdated-removal-arrives-late.md)
- [A machine that the thief has removed with a later date can edit until some device is unlocked](S1-a-postdated-removal-waits-for-an-unlock.md)
- [Renewing a disk that was put back applied a thief's edit](S1-a-renewed-disk-sets-aside-its-own-removal.md)
- [A restored device with no peer does not show an edit that it has taken back](S1-a-restored-device-hides-a-given-up-edit.md)
- [The paper key's list, signed on a device that was out, made a thief's late edit apply](S1-a-roll-keeps-a-spoilt-base.md)
- [A thief who removed other devices could still have history erased at once](S1-a-thief-removes-an-edits-author.md)
- [A thief's purge was listed as a delete by the owner's own device](S1-a-thiefs-purge-is-held-as-the-owners-delete.md)
- [S1. What a device erased too early does not always come back whole](S1-after-erasing-too-early.md)
- [An approval left a renewed device's earlier edits held](S1-an-approval-leaves-edits-of-earlier-keys-held.md)
- [While a hole is open, two devices with one head show different records](S1-holes-are-salvaged-from-different-snapshots.md)
- [A copy from a spoilt snapshot ended too few older values, or too many](S1-links-are-erased-with-the-values.md)
- [S1. A removed device's later edits apply](S1-removed-device-edits-apply.md)
- [Salvaging moves a concurrent password into the history, where it should be a conflict](S1-salvaging-ends-a-concurrent-value.md)
- [`undo --paper` took back what was erased too early, and said that it had found nothing](S1-taking-back-reports-failure.md)
- [S1. Three histories with holes failed after the fixes](S1-tangles-after-the-new-rule.md)
- [The owner was led to confirm a thief's removal](S1-the-owner-is-led-to-confirm-a-thief.md)
- [A removal with the paper key ignored the remover's measured lead](S1-the-paper-key-has-no-clock.md)
- [One use of the paper key with a fast clock let later thieves' edits apply](S1-the-paper-key-inherits-a-fast-clock.md)
- [A removal that reached a recovered device silenced that device's own](S2-a-carried-removal-silences-the-owner.md)
- [A thief's copy of the old keys undid the owner's recovery](S2-a-copy-undoes-the-owners-recovery.md)
- [Removing or renewing a device undoes its latest acts, once it has signed over 448](S2-a-cut-lists-only-the-oldest-acts.md)
- [A device that had changed its keys was judged by part of its chain](S2-a-device-is-judged-by-part-of-its-chain.md)
- [The paper key leaves a thief's victim out, if the stolen device had paired its first remover](S2-a-first-remover-that-the-stolen-device-paired.md)
- [A wrong clock lets a stolen device's recovery outlive its removal](S2-a-recovery-outlives-a-removal-by-its-clock.md)
- [A removal of several devices stops half way](S2-a-removal-of-several-stops-half-way.md)
- [A thief could remove a device unannounced, by marking the removal as a repeat](S2-a-removal-passes-for-a-repeat.md)
- [A removal's own sync lets in what a thief has left through another device](S2-a-removals-sync-lets-in-another-stolen-device.md)
- [A device that the thief's machine has removed lets an overruled removal stand](S2-a-removed-remover-lets-an-overruled-removal-stand.md)
- [A renewed disk approved a thief's machine by itself](S2-a-renewal-approves-a-thiefs-machine.md)
- [A thief's renewal ended the alarm about his recovered device](S2-a-renewal-ends-the-outlived-alarm.md)
- [A removed device was not told if its remover had taken new keys](S2-a-renewed-remover-leaves-no-word.md)
- [A thief can imitate a backup that descends from the device he stole](S2-a-thief-imitates-the-backup-of-his-own-line.md)
- [A removed device's backup can pass for the owner's](S2-a-thiefs-backup-passes-for-the-owners.md)
- [Following the advice leaves a thief's own machine paired](S2-advice-leaves-the-thiefs-device-paired.md)
- [An earlier release did not hear the paper key's removal from a removed device](S2-an-earlier-release-missed-the-paper-keys-removal.md)
- [A recovery outlived a removal with no alarm](S2-an-outlived-removal-raises-no-alarm.md)
- [Pairing a folder again was refused over a device that it had never removed](S2-join-accuses-a-replacement.md)
- [`--keep` with a device's former name paired its replaced keys again](S2-keep-paired-replaced-keys-again.md)
- [One edit with a fast clock kept a stolen machine paired after a later recovery](S2-one-fast-edit-keeps-a-stolen-recovery-paired.md)
- [The paper key's removal of earlier keys removed the device that ran it](S2-overruling-old-keys-removes-the-own-device.md)
- [A device listed its own purge as a `possible-purge`](S2-own-purge-listed-as-possible.md)
- [Pairing a folder again still dropped its removal of a thief, in two cases](S2-pairing-again-misses-two-dropped-removals.md)
- [S2. The paper key removes a thief's victim, if his clock was ahead](S2-paper-key-removes-the-thiefs-victim.md)
- [Pairing a folder again drops its removal of a thief, and hands him the new passwords](S2-rejoin-gives-the-thief-new-passwords.md)
- [S2. A removal that has missed a recovery leaves the device paired](S2-removal-misses-a-recovery.md)
- [A NAS on 49c67af confirmed a removal, and went on serving the thief](S2-the-last-release-feeds-a-recovered-thief.md)
- [A device on 49c67af misreads two kinds of removal](S2-the-last-release-misreads-two-kinds-of-removal.md)
- [A device on 49c67af kept out a victim whom the paper key had brought back](S2-the-last-release-takes-a-repeat-for-a-removal.md)
- [The paper key left a thief's victim out, on a device that had removed him second](S2-the-paper-key-on-a-second-remover.md)
- [A thief's purge left no trace](S2-thiefs-purge-leaves-no-trace.md)
- [What chains of keys and overrulings leave](S2-what-chains-of-keys-and-overrulings-leave.md)
- [A restore that crosses `purge --history` brings the old passwords back, without a word](S3-a-crossed-restore-recalls-a-purged-history.md)
- [Part of a forked author's edit stopped erasing for good](S3-a-forked-authors-cut-edit-stops-erasing.md)
- [A purge of version 1 was dropped when only a spoilt checkpoint had read its seal](S3-a-purge-in-a-lost-seal-is-dropped.md)
- [A purged record returned after a removal from a device that was far behind](S3-a-removal-from-a-drawer-brings-back-a-purged-record.md)
- [A thief's rubbish key stops all erasing, even after his removal](S3-a-rubbish-key-stops-erasing.md)
- [A device that is seldom used kept purged passwords for months](S3-a-seldom-used-device-keeps-purges-for-months.md)
- [A large vault never erased, on a disk with room for its history only once](S3-a-tight-disk-never-erases-a-large-vault.md)
- [An absent device's half-sent attachment stopped all erasing](S3-an-unsent-attachment-stops-erasing.md)
- [S3. Two purges that cross are never erased](S3-crossed-purges-are-never-erased.md)
- [Erasing waited for the key of a snapshot](S3-erasing-waits-for-a-peer-or-a-key.md)
- [Erasing waited without limit for what an absent peer had not sent](S3-erasing-waits-for-an-absent-peer.md)
- [`held` listed the name of a purged attachment](S3-held-names-a-purged-file.md)
- [S3. Holes and a dead peer stop all erasing](S3-holes-and-a-dead-peer.md)
- [Past 16,384 chunks of attachments, no purge is ever erased](S3-merged-attachments-end-all-erasing.md)
- [Enough old attachments ended all erasing, without a word](S3-old-attachments-end-all-erasing.md)
- [Pairing again dropped an erased purge, if 49c67af began it or gave up edits](S3-pairing-again-drops-a-purge-of-the-last-release.md)
- [A purged record returned when its folder was paired again and could not prove the purge](S3-pairing-again-drops-a-purge-that-it-cannot-prove.md)
- [A purge that a folder had erased was dropped when it was paired again](S3-pairing-again-drops-an-erased-purge.md)
- [A purged record of version 1 returned when its folder was paired with an older vault](S3-pairing-again-drops-the-purge-of-an-old-record.md)
- [Pairing again held a purge that nobody had made](S3-pairing-again-invents-a-purge.md)
- [No purge was erased while a device had part of an absent device's large edit](S3-part-of-an-edit-stops-erasing.md)
- [A purge on a full phone was never erased](S3-purge-on-full-phone-is-never-erased.md)
- [S3 and W6. A checkpoint of an upgraded vault forgets what was ended](S3-purged-old-value-returns-held.md)
- [S3. A purged password came back as held when edits were taken back from the attic](S3-purged-value-returns-from-the-attic.md)
- [A bundle gave a removed device the vault's current address](S4-a-bundle-gives-a-stranger-the-address.md)
- [A device that turns up after its sponsor's removal is never listed](S4-a-device-that-turns-up-late.md)
- [A device that waits for approval is not found](S4-a-device-that-waits-is-not-found.md)
- [A peer that has slept lets in a removed device that waits for approval](S4-a-peer-lets-in-a-device-that-waits.md)
- [A removed phone meets a device that was recovered from an earlier backup](S4-a-removal-that-the-backup-lacks.md)
- [A removed phone meets a stranger while a slow mailbox is still sending word of its removal](S4-a-slow-mailbox-is-not-waited-for.md)
- [A proxy in `all_proxy` was bypassed without a word](S4-all-proxy-is-bypassed.md)
- [A first keystore does not cover a half-joined folder's earlier store](S4-an-earlier-store-is-not-wrapped.md)
- [Removing the lost sponsor lets in a device that should wait for approval](S4-removing-a-sponsor-ends-the-wait.md)
- [`search` matched inside imported private keys](S4-search-matches-private-keys.md)
- [Secrets stayed open, on the screen or on the disk](S4-secrets-exposed.md)
- [`show` printed a password that was inside an address](S4-show-prints-a-password-in-an-address.md)
- [A second recovery from one backup lets in a device that the first had removed](S4-what-a-second-recovery-takes-at-its-word.md)
- [An honest device is not listed, or waits without need](S4-what-the-wait-for-approval-gets-wrong.md)
- [Word of a removal was dropped, and the removed phone met a recovered device](S4-word-of-a-removal-is-dropped.md)
- [One address could fill a mailbox, or use up a device's knocks](S5-one-address-denies-service.md)
- [Part of a large edit that came inside a checkpoint showed with no warning](W-a-checkpoint-brings-part-of-an-edit.md)
- [A checkpoint that 49c67af writes can have part of a large edit](W-a-checkpoint-of-the-last-release-has-part-of-an-edit.md)
- [A folder lacked its running copy's edit, with no alarm](W-a-copy-confirms-for-its-folder.md)
- [A device that was behind called every record local-only](W-a-device-that-is-behind-calls-all-local-only.md)
- [Part of a large edit showed with no alarm after its author's chain forked](W-a-forked-author-shows-part-of-an-edit.md)
- [A device that was paired before a restore was noticed passed for the refill](W-a-newcomer-from-before-the-alarm-refills.md)
- [A peer showed part of a very large edit](W-a-peer-shows-part-of-a-large-edit.md)
- [A recovery on a disk that was put back held its own synced edits](W-a-recovery-holds-its-own-synced-edits.md)
- [A newcomer that hears of its sponsor's removal also says that it erased too early](W-a-removed-newcomer-says-that-it-erased-too-early.md)
- [Renewing a disk that was put back suspends a device that no third one has heard of](W-a-renewed-disk-suspends-its-only-peer.md)
- [A restored device waits for the old keys of a folder that was paired again](W-a-restored-device-waits-for-keys-that-are-gone.md)
- [A disk that was put back misses its own later deposit, if the counter is no higher than its own](W-a-restored-disk-takes-a-later-deposit-for-its-own.md)
- [After a thief's `renew`, a new device's `sync` exits 7 for a week](W-a-thiefs-new-keys-fail-a-newcomers-sync.md)
- [A device that a thief had removed was not told by mailbox](W-a-thiefs-victim-is-not-told.md)
- [Alarms were wrong where a roll met an earlier release](W-alarms-beside-a-roll-and-an-earlier-release.md)
- [A device raised `removed` for a suspension that the same letter ended](W-an-alarm-for-a-suspension-that-had-ended.md)
- [A disk that was put back from before the upgrade stayed restored](W-an-old-disk-doubts-all-its-pairings.md)
- [`status --check` passed while a removal was on one disk alone](W-an-unsent-removal-passes-the-check.md)
- [A device that had just been upgraded passed over a deposit](W-an-upgraded-device-passes-over-a-deposit.md)
- [`Changed` did not name a record that had moved aside](W-changed-omits-a-renamed-record.md)
- [Two uses of the paper key that crossed held edits that both had seen](W-crossed-rolls-held-what-both-had-seen.md)
- [`log` listed a held purge as done](W-log-lists-a-purge-that-is-held.md)
- [A restored device took a newcomer for its refill](W-newcomer-refills-a-restored-sponsor.md)
- [A recovery held the edits that its folder had yet to hand over](W-recovery-before-the-hand-over.md)
- [`recover --keep-others` on a restored folder suspended the devices paired since](W-recovery-of-a-restored-folder-suspends-others.md)
- [Renewing a disk that was put back, before it has synced, suspends the devices paired since](W-renewal-of-an-unnoticed-restore-suspends-others.md)
- [The alarm `cut-edit` was missing beside a held rest, and stayed after a whole edit](W-the-alarm-for-a-cut-edit-went-by-what-was-stored.md)
- [A missing passphrase file exited 1, and `export` did not name a loss](W-two-broken-promises-of-commands.md)
- [A slip in a path made a second record, in the words of a change](W1-a-changed-password-lands-in-a-twin.md)
- [The manual's recipe for autofill offered a login to a look-alike site](W1-autofill-matches-a-lookalike-site.md)
- [A lost copy of an attachment hid the good one](W1-equal-attachment-hides-a-good-one.md)
- [A hand-over of more than ten erased edits of one field left a false conflict](W1-false-conflict-after-a-hand-over.md)
- [Purging a history outranked a newer password](W1-purging-a-history-outranks-a-newer-password.md)
- [`get` printed an old password with no warning when two records claimed its path](W1-two-records-claim-one-path.md)
- [A device that was paired again waited for its own earlier keys](W2-a-device-waits-for-its-earlier-keys.md)
- [`sync` exited 0 with an old password, on the word of a mailbox that no peer uses](W2-a-further-mailbox-vouches-for-nothing.md)
- [`sync` exited 0 with an old password, on the word of a further mailbox that a peer had left](W2-a-mailbox-that-a-peer-has-left-vouches.md)
- [After a removal, `sync` exited 0 on the word of mailboxes that no peer had heard of](W2-a-moved-vault-vouches-for-peers-that-stayed.md)
- [A newcomer's `sync` exited 0 beside a deposit that it could not open](W2-a-newcomer-ignores-a-deposit-it-cannot-open.md)
- [A new device waited for old servers that every other device had left](W2-a-newcomer-waits-for-a-list-that-all-have-left.md)
- [A recovery waited for the pairing that it had undone](W2-a-recovery-waits-for-the-pairing-it-undid.md)
- [A disk that was put back can show an old password with no sign](W2-a-restored-disk-lags-with-no-sign.md)
- [`sync` said that no mailbox had answered, and had asked none](W2-a-round-skips-a-mailbox-with-a-notice.md)
- [`sync` reached nobody beside a peer that was online](W2-an-earlier-lists-mailbox-ends-the-wait.md)
- [A folder of version 1 that was paired again waited for its own deposit](W2-an-upgraded-folder-waits-for-itself.md)
- [A peer that lagged was looked for on servers that it did not use](W2-lagging-peer-is-looked-for-elsewhere.md)
- [Large heads filled a mailbox's box for good](W2-large-heads-fill-the-box.md)
- [No `stale` warning on a new device, or under a clock that keeps jumping](W2-no-stale-warning.md)
- [W2. A deposit of version 1 is dropped if an attachment did not fit](W2-old-deposit-with-a-large-attachment.md)
- [Two paired devices that did not know each other never met](W2-strangers-never-meet.md)
- [`sync` could end between a direct link's start and its first answer](W2-sync-ends-before-a-links-first-answer.md)
- [`sync` exited 0 with an old password that only a failed mailbox had replaced](W2-sync-exits-0-beside-a-failed-mailbox.md)
- [W2. `sync` exits 0 on a device that is behind](W2-sync-exits-0-while-behind.md)
- [`sync` exited 0 with an old password after a second removal, or on a list of relays](W2-sync-misjudges-where-peers-deposit.md)
- [After a second removal, `sync` exits 0 without a password in a mailbox that answered](W2-sync-misses-a-deposit-after-a-second-removal.md)
- [A new key's edition does not reach a peer if it has the old key's serial](W2-two-keys-sign-one-serial.md)
- [Two newcomers of a restored sponsor vouched for each other](W2-two-newcomers-vouch-for-each-other.md)
- [Two paired strangers never meet if each has a very long chain](W2-two-very-long-chains-never-meet.md)
- [A restored sponsor still makes `sync` exit 0 when behind, or 7 when in step](W2-what-a-restored-sponsor-leaves.md)
- [A removed device's held edit decided what a purge erases, and which password is shown](W3-a-held-edit-sets-a-purges-clock.md)
- [A password that had outlived a purge was erased by the next `set`](W3-survivor-of-a-purge-has-no-history.md)
- [`undo` merged two records, trashed a live one, or left a deleted one at its path](W3-undo-does-not-check-its-result.md)
- [Undo dropped a held reserve, and an edit to a record of reserves took another's path](W3-undo-drops-a-held-reserve.md)
- [`undo` left a path to the record's rival](W3-undo-gives-a-path-to-a-rival.md)
- [`undo` left the bad value, or dropped a good one](W3-undo-leaves-the-bad-value.md)
- [`undo` of an edit that had crossed a delete overruled the delete](W3-undo-overrules-a-delete.md)
- [Two undos in a row left a path to the record's rival](W3-undo-step-by-step-gives-a-path-to-a-rival.md)
- [`undo` of one device's restore took back another's too](W3-undo-trashes-a-record-restored-twice.md)
- [`undo` of a delete and a restore put the record in the trash](W3-undo-trashes-a-record-that-beat-a-delete.md)
- [A crash after `bundle write` raised a false `restored`](W4-a-bundle-outruns-its-lease.md)
- [A device announced its own recovery as contested](W4-a-device-announces-its-own-recovery.md)
- [A removed copy of a stolen device says that it erased too early](W4-a-removed-copy-says-that-it-erased-too-early.md)
- [The advised `renew` was announced as `"laptop" removed "laptop"`](W4-a-renewal-reads-like-a-theft.md)
- [A device recovered from a removed device's backup raises `disputed` without cause](W4-false-disputed-after-a-rescue.md)
- [W4. A device takes its own deposit for a copy's](W4-own-deposit-raises-restored.md)
- [Reading an old copy of a folder made the live one raise `restored`, and then hid a rollback](W4-reading-a-copy-marks-the-live-folder.md)
- [`renew` asked "Renew all the same?", and refused after a yes](W4-renew-asks-and-then-refuses.md)
- [W4. A restored device signs a grant, and forks itself](W4-restored-device-forks-itself.md)
- [W4. A locked device does not warn of a held edit that was given up](W4-settle-covers-a-given-up-edit.md)
- [A mailbox that shows online devices different boxes is not found out](W4-split-of-online-devices-is-unproved.md)
- [The page asked twice about one removal](W4-the-page-asks-twice-about-a-removal.md)
- [Two recoveries raise an alarm about the paper key that nothing ends](W4-two-recoveries-accuse-the-paper-key.md)
- [A step back of a device's own clock was taken for its peers' error](W5-a-slip-of-the-own-clock-spoils-skews.md)
- [A slow clock lets the earlier of two recoveries win](W5-slow-clock-voids-the-later-recovery.md)
- [A slow clock on the remover turns a synced password into a held one](W5-slow-remover-holds-a-synced-edit.md)
- [`status` dated a pairing at this device's next sync, and did not say so](W5-status-dates-a-pairing-when-it-was-heard.md)
- [`undo --since` went by the author's clock, even if that was known to be wrong](W5-undo-since-trusts-a-wrong-clock.md)
- [An honest join of two checkpoints raises `disputed` in a vault from version 1](W6-a-join-with-a-lacking-checkpoint-is-disputed.md)
- [A locked device did not warn of held values of version 1](W6-a-locked-device-does-not-warn-of-old-held-values.md)
- [After two removals in a vault from version 1, a recovered device disagrees with the replay](W6-a-recovered-device-disagrees-with-the-replay.md)
- [The simulator failed a folder of version 1 that was paired again without ever being started](W6-a-seal-is-first-stored-by-the-heir.md)
- [A locked device does not warn of old edits that a settle covered before they came](W6-a-settle-covers-old-edits-that-never-came.md)
- [A locked device does not warn of an edit that came to be held after a settle](W6-a-settle-hides-an-edit-that-is-held-later.md)
- [A synced edit that a cut has missed is neither held nor warned of](W6-an-edit-that-a-cut-missed-is-not-warned-of.md)
- [The edits of a paired folder of format 1 were held when it was paired again](W6-old-folder-paired-again-is-held.md)
- [After an upgrade, a removal could hold old passwords that its cut covers](W6-removal-holds-old-passwords.md)
- [The simulator's model was wrong about two kinds of upgraded history](W6-the-model-misjudges-upgrades.md)
- [W6. Warnings blamed a key for missing history, and `status --check` passed while joining](W6-warnings-blame-a-key-for-missing-history.md)
- [A record was taken for a CSV file's header, and its password became the name of a field](W7-a-record-is-taken-for-the-header.md)
- [An export that lacked edits passed for whole](W7-export-passes-for-whole.md)
- [A second import hid a changed password, and an export hid conflicts and earlier attachments](W7-import-and-export-kept-quiet.md)
- [Import and export changed values without a word](W7-import-changes-values.md)
- [An import replaced a date of 1970-01-01](W7-import-replaces-the-first-moment-of-1970.md)
- [Import skipped entries of which the vault lacked a part](W7-import-skips-what-the-vault-lacks.md)
- [Two imports mixed unrelated records, and an imported accent made two fields](W7-imports-mix-and-double.md)
- [A removed one-time-code key came back through KDBX](W7-removed-totp-key-returns-through-kdbx.md)
- [The page's backup passed for whole when it lacked edits](W7-the-pages-backup-passes-for-whole.md)
- [NordPass's folders took logins' paths, and RoboForm and Keeper were refused with wrong advice](W7-three-products-were-misread-or-refused.md)
- [Commands that lost a change, ignored a flag or stopped halfway](W8-commands-that-did-something-else.md)
- [`doctor` advised setting a proxy that was set](W8-doctor-asks-for-a-proxy-that-is-set.md)
- [`doctor` passed a path that drops full packets](W8-doctor-passes-a-path-that-drops-full-packets.md)
- [A failed `backup` left an empty file under the backup's name](W8-failed-backup-leaves-empty-file.md)
- [The git helper overwrote or trashed the owner's login](W8-git-helper-guesses-whose-record-it-is.md)
- [The git helper gave out and trashed the wrong login](W8-git-helper-matching.md)
- [The git helper wrote a token over the owner's record in `git/`](W8-git-store-overwrites-owners-record.md)
- [`join` blamed the inviting device when it had reached no server](W8-join-hides-that-no-server-was-reached.md)
- [A KDBX export kept an old one-time-code key for KeePass 2](W8-kdbx-export-keeps-an-old-otp-key.md)
- [`list add` kept a reinstalled server's old key](W8-list-add-keeps-a-reinstalled-servers-old-key.md)
- [No file could be written where links are forbidden, and a killed export could leave plain text](W8-no-file-is-written-without-hard-links.md)
- [A progress line overwrote the question of `recover`](W8-progress-erases-a-question.md)
- [A refused newcomer was told that nobody had answered](W8-refusal-never-reaches-the-newcomer.md)
- [`set` took a one-time-code key that gives no codes](W8-set-takes-a-broken-totp-key.md)
- [After a removal, `status` had two equal lines for each server](W8-status-lists-each-server-twice.md)
- [A backup that `Close` cut short had the wrong error](a-backup-cut-by-close-has-the-wrong-code.md)
- [`backup` and `export` exited 0 when nothing was stored](a-backup-to-a-full-cloud-folder-exits-0.md)
- [A test in Firefox hung on one call](a-browser-test-hung.md)
- [A browser's update missed a record that had been merged with its twin](a-browser-update-misses-a-merged-record.md)
- [A busier device's edits pass for the newest](a-busier-devices-edits-pass-for-the-newest.md)
- [A cancelled `ReceivePush` returns before it has let go of the folder](a-cancelled-wake-keeps-the-folder.md)
- [A check-in drops a left edit before it is uploaded again](a-check-in-drops-a-left-edit.md)
- [A recovery or a new paper key forgot to read a removed device's slots](a-recovery-or-move-forgets-unread-slots.md)
- [A checkpoint changes whether undo deletes a record again](a-checkpoint-changes-whether-undo-deletes-again.md)
- [A checkpoint put an accepted value back in conflict](a-checkpoint-revives-an-accepted-value.md)
- [A site that was cleared during a save stalled the vault for a minute, or left every later call in doubt](a-cleared-site-stalls-a-save-for-a-minute.md)
- [A step of the clock deleted the kept files of a damaged store](a-clock-step-deletes-kept-files.md)
- [A closed tab came back unlocked](a-closed-tab-comes-back-unlocked.md)
- [A copied value outlived a purge that saw its original](a-copied-value-outlives-a-purge-that-saw-its-original.md)
- [`sync` exited 0 while a copy's edits were known to be on their way](a-copy-hides-what-the-other-has-stated.md)
- [A copy of a running folder lacked its last saves, and said nothing](a-copy-of-a-running-folder-lacks-saves.md)
- [A copy rotates the backups of its original](a-copy-rotates-its-originals-backups.md)
- [After `forks ack`, a copy's new edit can raise no alarm](a-copy-writes-unnoticed-after-an-ack.md)
- [A clock that was put right gave a server a new month's allowance](a-corrected-clock-renews-the-cap.md)
- [A crossed restore could list an old password first](a-crossed-restore-lists-an-old-password-first.md)
- [A restore that crosses an emptied trash loses its old attachments](a-crossed-restore-loses-old-attachments.md)
- [An edit is 2 to 4 s late if the relays fall silent while a peer's letter is on its way](a-crossing-letter-is-taken-for-an-answer.md)
- [A crowd hid the third relay for two minutes](a-crowd-hides-the-third-relay.md)
- [In a crowd, devices that meet on the third relay can still miss the 30 seconds](a-crowd-is-slow-to-use-the-third-relay.md)
- [A large edit is late beside mailboxes that answer datagrams and take no connection](a-large-edit-is-late-beside-undialled-mailboxes.md)
- [A late device woke slowly beside silent mailboxes](a-late-device-wakes-slowly-beside-silent-mailboxes.md)
- [Servers that pass only small packets hid the one that works](servers-that-pass-only-small-packets-hide-the-one-that-works.md)
- [A download that broke was imported as far as it went](a-cut-download-is-imported.md)
- [A device that is cut off does not ask the publisher](a-cut-off-device-does-not-ask-the-publisher.md)
- [Behind a proxy, a daemon did not notice lost connections while a peer was off](a-dead-tunnel-behind-a-proxy-is-not-noticed.md)
- [A deposit that was shown as expired too soon passed for read](a-deposit-that-expires-early-is-never-read.md)
- [What a lost device left under keys that its remover never saw was not read](a-lost-devices-new-keys-are-not-read.md)
- [A device that never goes online raises no `stale`](a-device-that-stays-offline-raises-no-stale.md)
- [A discarded purge was held again](a-discarded-purge-is-held-again.md)
- [`history --field` said "not found" of a field that is in doubt](a-doubted-field-is-plainly-not-found.md)
- [A doubted value came with exit 0](a-doubted-value-exits-0.md)
- [A failed export deleted or spoilt the last one](a-failed-export-spoils-the-last-one.md)
- [A failure leaves an earlier store's key unwrapped](a-failure-leaves-an-earlier-stores-key-bare.md)
- [One false "expired" hid an edit for good from a device that had been off](a-false-expiry-hides-an-edit-after-an-absence.md)
- [A server's fast clock that runs over a month's end zeroes its count](a-fast-clock-runs-over-a-months-end.md)
- [A server's clock that runs into the next month zeroes its count of traffic](a-fast-clock-zeroes-the-monthly-count.md)
- [A device that was dismissed by mistake said nothing until its next call](a-first-dismissal-waits-for-the-next-call.md)
- [A folder that has lost its keystore cannot follow a move](a-folder-cannot-follow-without-its-keystore.md)
- [A folder put back to before it followed a move raised no alarm](a-folder-put-back-to-before-a-move.md)
- [A folder that two earlier releases had written was called damaged](a-folder-that-two-releases-wrote-was-damaged.md)
- [A follower brings back what was settled before the move](a-follower-brings-back-what-was-settled-before-the-move.md)
- [A follower did not know a value that a move had given a path](a-follower-does-not-know-a-value-that-a-move-gave-a-path.md)
- [A follower dropped a password that it had accepted](a-follower-drops-its-accepted-password.md)
- [A follower leaves behind a save of an equal value](a-follower-leaves-behind-an-equal-value.md)
- [A follower lost the removal of a field whose history it had purged](a-follower-loses-a-removal-whose-history-it-purged.md)
- [A follower offered a purge that the first device had applied](a-follower-offers-a-purge-that-the-mover-had.md)
- [After a move, accepting all put an old value beside the present one](a-follower-offers-an-old-value-as-present.md)
- [A follower's accepted delete did not delete](a-followers-accepted-delete-does-not-delete.md)
- [A follower's objection can hide two of the owner's values](a-followers-objection-hides-two-values.md)
- [A follower's objection undid the owner's own passwords](a-followers-objection-undoes-the-owners-own-passwords.md)
- [A fresh edit expired with an older part](a-fresh-edit-expires-with-an-older-part.md)
- [A held acceptance does not stand for its original](a-held-acceptance-does-not-stand-for-its-original.md)
- [A held attachment had to be chosen blind](a-held-attachment-is-chosen-blind.md)
- [A held rename cast no doubt](a-held-rename-casts-no-doubt.md)
- [A host that was paired again leaves its browsers](a-host-that-was-paired-again-leaves-its-browsers.md)
- [A hung push service keeps `sync` 3 s past its timeout](a-hung-push-service-prolongs-sync.md)
- [A killed `join` changed the settings of a folder that was paired already](a-killed-join-changes-a-paired-folders-settings.md)
- [A `join` that was killed forgot its network flags](a-killed-join-forgets-its-network-flags.md)
- [A thief's late edit was a plain answer under a checkpoint that all had agreed to](a-late-edit-stays-under-an-agreed-checkpoint.md)
- [A device that comes late to a standby relay waits for the next routine call](a-late-standby-relay-waits-for-the-next-call.md)
- [After a purge of the history, or a stay in the trash, an export made a dead password current](a-later-export-makes-a-dead-password-current.md)
- [A later export left a dead password in silence, or gave one site another's](a-later-export-misleads-in-longer-stories.md)
- [A lease on a standby relay loses a peer's calls, and nobody is asked](a-lease-on-standby-loses-calls.md)
- [A restored device's left backlog counted as read where only its head lay](a-left-backlog-is-lost-behind-six-mailboxes.md)
- [New keys lose an edit that the old ones had left in the mailboxes](a-left-edit-behind-a-forgotten-removal.md)
- [A server's line replaces another's in silence](a-line-replaces-anothers-server-in-silence.md)
- [A locked daemon kept a password from an export](a-locked-daemon-keeps-exported-passwords.md)
- [A locked daemon kept the paper key after `paper-key check`](a-locked-daemon-keeps-the-paper-key.md)
- [A locked device believed a removed thief's move](a-locked-device-believes-a-removed-thiefs-move.md)
- [A locked device does not count the values that a follower brings as held](a-locked-device-misses-values-held-by-a-move.md)
- [A stolen locked device could apply the edits that a removal holds](a-locked-devices-keep-applies-held-edits.md)
- [A long import on a phone lost its preview](a-long-import-on-a-phone-lost-its-preview.md)
- [`attachment rm` ended the doubt about a lost file only on the device that ran it](a-lost-attachment-was-given-up-on-one-device.md)
- [A lost idle connection was noticed after 25 s for each that the device had](a-lost-idle-connection-is-noticed-late.md)
- [One lost page of chunks refused the whole folder](a-lost-page-of-chunks-refuses-the-folder.md)
- [A mailbox dropped the end of a damaged log in silence](a-mailbox-drops-a-damaged-log-in-silence.md)
- [A mailbox miscounted its room during a measuring or a commit](a-mailbox-miscounts-its-room-for-a-moment.md)
- [When thousands wake at once, a fork may not be flagged in time](a-mass-wake-flags-a-fork-late.md)
- [A move does not carry reserves as they are](a-move-does-not-carry-reserves-as-they-are.md)
- [A move dropped an edit that a restored device had parked](a-move-dropped-a-parked-edit.md)
- [A move dropped a removal that the first device had not heard of](a-move-drops-a-removal-that-the-mover-had-not-heard-of.md)
- [A new paper key ended the doubts of the device that moved](a-move-ends-a-devices-doubts.md)
- [A move forgets what a held delete had seen](a-move-forgets-what-a-held-delete-had-seen.md)
- [After a new paper key, `undo --paper` calls a sound folder damaged](a-move-leaves-the-old-vaults-attic.md)
- [A move turns the discard of a salvaged copy into the loss of its original](a-move-loses-the-original-of-a-discarded-copy.md)
- [A move makes the purge of a thief whom nobody removed final](a-move-makes-an-unremoved-thiefs-purge-final.md)
- [A move scrambled a history with a wrong date](a-move-scrambles-a-history-with-a-wrong-date.md)
- [A move that could not tell the other devices said nothing](a-move-that-told-nobody-says-nothing.md)
- [A new device trusts names that a thief has swapped](a-new-device-trusts-swapped-names.md)
- [A new device undid the owner's older edits with the thief's](a-new-device-undid-the-owners-older-edits.md)
- [A new paper key forgets which mailboxes have lied](a-new-paper-key-forgets-convictions.md)
- [A change of passphrase deletes the vault that a move left, and does not say so](a-new-passphrase-deletes-the-vault-that-was-left.md)
- [At a very small quota, a newcomer that takes turns with a wrong clock can stall](a-newcomer-in-turns-stalls-at-a-small-quota.md)
- [A newcomer misses a doubt that its sponsor gets later](a-newcomer-misses-its-sponsors-later-doubt.md)
- [A newcomer that had given up was paired](a-newcomer-that-has-given-up-is-paired.md)
- [Part of a large edit in a checkpoint cast no doubt, and its alarm outlasted it](a-part-in-a-checkpoint-left-a-stale-alarm.md)
- [A passkey that came to KeePassXC from Bitwarden could not sign in](a-passkey-on-one-line-is-unusable.md)
- [A key pasted at a hidden prompt ran on into the shell](a-paste-runs-on-into-the-shell.md)
- [Beside two running copies, a peer is late to call their edit synced](a-peer-beside-two-copies-is-late-to-call-an-edit-synced.md)
- [A peer waited for edits that a restore had lost](a-peer-waits-for-edits-that-a-restore-lost.md)
- [A phone could not follow a move that it missed](a-phone-could-not-follow-a-move-that-it-missed.md)
- [A piece of an erased snapshot never reached the attic](a-piece-of-a-forgotten-checkpoint-missed-the-attic.md)
- [A purge accepted after a move erases an old value that it never saw](a-purge-accepted-after-a-move-erases-an-unseen-old-value.md)
- [After damage, a purge before the refill reused a revision's number](a-purge-before-the-refill-reused-a-number.md)
- [A purge by release 0.6.0 erased old values that it had never seen](a-purge-by-a-clock-erases-what-it-never-saw.md)
- [A purge erased old values that it had never seen](a-purge-erases-old-values-that-it-never-saw.md)
- [A purge or discard erased what another device's had only hidden](a-purge-erases-what-another-purge-hides.md)
- [After `purge --history`, a new token took the old one's expiry](a-purge-gives-a-token-the-old-expiry.md)
- [A purge put an older edit first in the log](a-purge-puts-an-older-edit-first-in-the-log.md)
- [After `purge --history`, git was given its copy of a replaced token](a-purged-history-gives-git-its-old-copy.md)
- [A purged old password returned as held](a-purged-old-password-returns-as-held.md)
- [A purged old password cannot be brought back if its author is then removed](a-purged-password-of-a-removed-author-cannot-return.md)
- [A damaged folder could not be read unless it could be rebuilt](a-reader-cannot-open-a-damaged-folder.md)
- [A rebuilt record gave a settled address the other site's fields](a-rebuilt-record-gives-a-pin-to-another-site.md)
- [A recovered device forgot after a week that it was behind](a-recovered-device-forgets-that-it-is-behind.md)
- [A recovery forgot that its backup was short](a-recovery-forgets-that-its-backup-was-short.md)
- [A recovery in place ends the doubt of a folder that is behind](a-recovery-in-place-ends-a-doubt.md)
- [A recovery that names no signer took a thief's backup](a-recovery-with-no-signer-takes-any-backup.md)
- [A device that was refilled kept a false doubt](a-refilled-device-keeps-a-false-doubt.md)
- [At a very small quota, a deposit that was refused is sent again for ever](a-refused-deposit-is-sent-again-for-ever.md)
- [A restored folder that is removed and paired again does not read its old slot](a-rejoined-folder-does-not-read-its-old-slot.md)
- [A finding's `remedy` is not the step that its `next` names](a-remedy-is-not-the-next-step.md)
- [A removal held its target's stranded edits](a-removal-held-its-targets-stranded-edits.md)
- [A removal said nothing of what the thief had changed](a-removal-hid-what-the-thief-had-changed.md)
- [A removed device filled the box at home, and a sleeper heard nothing for a week](a-removed-device-fills-the-box-at-home.md)
- [A recovered device asked the owner about a phone that had heard of its removal](a-removed-stranger-leaves-only-its-admission.md)
- [Removing a stolen device made its remover deaf to its own removal](a-remover-is-deaf-to-its-own-removal.md)
- [After crossed `servers set`, a renewal changed the list, and `sync` exited 0 without an edit](a-renewal-flips-crossed-lists.md)
- [Renewing the device that serves its vault cut the others off](a-renewed-home-server-strands-its-devices.md)
- [A synced password vanished if it was replaced, and its device then removed](a-replaced-held-value-is-listed-nowhere.md)
- [A purge of the history and a move drop an old value](a-restore-a-purge-and-a-move-drop-a-value.md)
- [A keeper that was restored by the manual ended its anchors for good](a-restore-by-the-manual-ends-the-anchors.md)
- [A restored device writes over the edit that it had left in the mailboxes](a-restored-device-overwrites-its-left-edit.md)
- [A restored device refused the owner's word](a-restored-device-refuses-the-owners-word.md)
- [A restored device waits for the earlier keys of a folder that was paired again](a-restored-device-waits-for-keys-that-are-gone.md)
- [`backup --force` and `export --force` destroy the only fuller file](a-restored-disk-replaces-a-fuller-file.md)
- [A restored device retires, and nobody reads what it had left](a-restored-leaver-abandons-its-slot.md)
- [A request to retire that a restore brings back is answered](a-restored-request-to-retire-is-answered.md)
- [After an outage, a device waited on dead mailboxes while others had its edit](a-return-waits-on-dead-mailboxes.md)
- [`status` and `export` knew nothing of a rival record](a-rival-passes-status-and-export.md)
- [After one bad bit was mended, a device accused an honest peer](a-salvage-accuses-an-honest-peer.md)
- [A salvage hid that the folder had been put back](a-salvage-hides-that-the-folder-was-put-back.md)
- [A save on a salvaged device reused a revision's number](a-save-before-the-refill-reused-a-number.md)
- [A save over a stranded value dropped it, and revived the one before](a-save-over-a-stranded-value-dropped-it.md)
- [A save to a purged record passed for the whole record](a-save-to-a-purged-record-passes-for-the-whole.md)
- [A second address got the other site's login](a-second-address-got-the-other-sites-login.md)
- [A new mailbox at a convicted one's address is convicted with no alarm](a-second-conviction-at-one-address-is-silent.md)
- [A second follower lost what a thief had purged](a-second-follower-loses-what-a-thief-purged.md)
- [A second follower brought back what the first had purged](a-second-follower-undoes-an-accepted-purge.md)
- [A git that got no password let a slower one bring back a removed token](a-second-git-revives-a-removed-token.md)
- [A second import leaves the dead password current, and brings back deleted logins](a-second-import-keeps-the-dead-password.md)
- [A second move lost an attachment that it had only by name](a-second-move-tickets-an-attachment-it-never-had.md)
- [After a second removal or a renewal, one bad mailbox cuts off an idle daemon](a-second-removal-strands-an-idle-daemon.md)
- [A second undo drops one side of a conflict](a-second-undo-drops-one-side-of-a-conflict.md)
- [A secret stayed on a page that nothing answered, even after Lock](a-secret-stays-on-a-page-that-nothing-answers.md)
- [A server list was taken unseen, with no way back](a-server-list-is-taken-unseen.md)
- [A settled address withheld its own password](a-settled-address-withholds-later-passwords.md)
- [A shed dial makes an edit late](a-shed-dial-makes-an-edit-late.md)
- [A short backup that 0.6.0 had recovered left no doubt after the upgrade](a-short-backup-recovered-by-060-leaves-no-doubt.md)
- [A short token in an address's path was shown](a-short-token-in-a-path-is-shown.md)
- [A server's first address that accepts and stays silent costs a whole dial](a-silent-first-address-costs-a-whole-dial.md)
- [After a silent week, an edit through the outer mailboxes takes six hours](a-silent-week-slows-the-outer-mailboxes.md)
- [An attachment that is slow to upload is left in one mailbox](a-slow-attachment-is-left-in-one-mailbox.md)
- [A mailbox's slow disk held edits up behind word, and a full one drew a crowd's dials](a-slow-or-full-disk-feeds-a-crowd.md)
- [A snapshot of copies erased the old values of their originals](a-snapshot-of-copies-erased-old-values.md)
- [A device that knew of no peer took one mailbox of three for enough](a-sole-device-reads-one-mailbox.md)
- [A pairing ends before a slow mailbox has the sponsor's slot](a-sponsor-leaves-before-its-slot-is-written.md)
- [A save from an older version gave its password to another site](a-stale-save-gives-a-password-to-another-site.md)
- [A Steam secret in Base64 could give wrong codes](a-steam-secret-in-base64-gives-wrong-codes.md)
- [A store that had lost its keys was refused, or taken for another device](a-store-without-keys-was-taken-for-another.md)
- [A storm fills a mailbox with connections](a-storm-fills-a-mailbox-with-connections.md)
- [A stray key in the editor replaced a hidden value](a-stray-key-replaces-a-hidden-value.md)
- [A suspended device's recovery holds its earlier edits](a-suspended-devices-recovery-holds-its-edits.md)
- [A sync failed after a mailbox had moved, though it had read that mailbox](a-sync-fails-after-a-mailbox-has-moved.md)
- [A sync straight after a purge can end before the snapshot is deposited](a-sync-leaves-a-purges-snapshot-behind.md)
- [`TestEveryCarrierDeliversBeforeClose` failed on a busy machine](a-test-of-closing-timed-the-machine.md)
- [A test of connections waited for a standby that was put off](a-test-of-connections-waited-for-standby.md)
- [A thief's checkpoint could hide old values](a-thiefs-checkpoint-hid-old-values.md)
- [A machine that a thief paired stayed in, with no doubt, after his removal](a-thiefs-machine-outlives-his-removal.md)
- [A third address got both sites' logins](a-third-address-got-both-sites-logins.md)
- [A timer's command answered "was this you?"](a-timer-answered-was-this-you.md)
- [After `undo --paper`, `history` credited every value to the device that ran it](a-value-that-comes-back-loses-its-writer.md)
- [A void reserve came back with an acceptance or a move](a-void-reserve-comes-back.md)
- [A removal took peers back to dead servers, in silence](a-voided-list-strands-peers.md)
- [A volunteer can send devices to a private address](a-volunteer-can-send-devices-to-a-private-address.md)
- [A waiting `retire` overrode its cancelling](a-waiting-retire-overrides-its-cancelling.md)
- [A wake waited for six dials to fail](a-wake-waits-for-six-dials-to-fail.md)
- [One wrong length kept a salvage from saying that nothing was missing](a-wrong-key-length-adds-a-note.md)
- [A wrong length of a spare's key made stray entries](a-wrong-key-length-made-stray-spares.md)
- [Accepting a held password erased the one before it](accepting-a-held-password-erases-the-one-before.md)
- [Accepting a purge of the history erased a present value](accepting-a-purge-of-the-history-erases-a-present-value.md)
- [`add --generate` ate the script that ran it](add-generate-eats-a-script.md)
- [An acceptance passed for a new edit](an-acceptance-passes-for-a-new-edit.md)
- [An accepted purge of the history took a present password at its next edit](an-accepted-purge-of-the-history-dooms-a-present-password.md)
- [An accepted purge spares accepted values that it saw](an-accepted-purge-spares-accepted-values-that-it-saw.md)
- [An accepted reserve passes for a new edit](an-accepted-reserve-passes-for-a-new-edit.md)
- [An accepted value was put down to the device that accepted it](an-accepted-value-is-put-down-to-the-acceptor.md)
- [An answered call was timed as a slow peer](an-answered-call-is-timed-as-a-slow-peer.md)
- [A sync left an attachment in one mailbox only](an-attachment-is-left-in-one-mailbox.md)
- [An awaited attachment was called not found](an-awaited-attachment-is-called-not-found.md)
- [A follower's purge is dropped if the new vault has never had the record](an-earlier-followers-purge-is-dropped.md)
- [A thief's word in an earlier store passed a stranger's slot off as the folder's own](an-earlier-store-claims-anothers-link-key.md)
- [A thief's word in an earlier store hid a sleeper's slot](an-earlier-store-hides-a-sleepers-slot.md)
- [An edit waited if its reader removed the keeper](an-edit-waits-if-its-reader-removes-the-keeper.md)
- [A device can be cut off when its only servers were offered under keys that are renewed](an-ended-offer-can-strand-a-device.md)
- [An ended passphrase opened the damaged files](an-ended-passphrase-opened-the-damaged-files.md)
- [An unlock key that has been ended still opens the vault that a move left](an-ended-unlock-key-opens-the-vault-that-was-left.md)
- [An expired deposit passed for word of its author](an-expired-deposit-passes-for-word-of-its-author.md)
- [An heir signs for what has rotted](an-heir-signs-for-what-has-rotted.md)
- [An idle server shed a lone dial](an-idle-server-sheds-a-lone-dial.md)
- [An imported login is filled in where the old product would not fill it](an-import-fills-where-the-owner-said-never.md)
- [An import on a device that has not synced brings a purged login back](an-import-made-apart-revives-a-deleted-login.md)
- [A later import paired one account's name with another's secret](an-import-pairs-a-name-with-anothers-secret.md)
- [An import that changed nothing revived a password](an-import-that-changes-nothing-revives-a-password.md)
- [Some imported passwords are dated by their item's last edit](an-imported-password-is-dated-by-its-items-last-edit.md)
- [After a purge, an export and an import, a git token takes its predecessor's expiry](an-imported-token-takes-a-purged-ones-expiry.md)
- [A hash of an imported password outlasted `purge --history`](an-imports-hash-outlasts-a-purged-history.md)
- [An offer listed a part that never came, and held up the rest for good](an-offer-lists-a-part-that-never-comes.md)
- [An idle device was not told by relay of a removal that was signed offline](an-offline-removal-is-not-told-by-relay.md)
- [A publisher's answer from before a sleep put off the next fetch](an-old-answer-puts-off-the-next-edition.md)
- [A recovery from an old backup paired a stolen device again](an-old-backup-pairs-a-stolen-device-again.md)
- [An old peer's checkpoint kept a purged history on every disk](an-old-peers-checkpoint-keeps-a-purged-history.md)
- [Word of an old renewal gave a silent device three fresh days](an-old-renewal-ends-stale.md)
- [An old slot in an outer mailbox let `sync` exit 0 with an old password](an-old-slot-in-an-outer-mailbox-speaks-for-a-peer.md)
- [After a week of lies, `sync` gave no warning](an-old-slot-speaks-for-a-stale-peer.md)
- [`both` overwrote an operator's list, and `list` commands replaced a link](an-operators-list-is-replaced.md)
- [Without UDP, the end of an outage went unnoticed for seconds](an-outage-ends-unnoticed-on-tcp.md)
- [An unreadable block refused the vault](an-unreadable-block-refused-the-vault.md)
- [A purge that a checkpoint does not tell of was listed under its author](an-untold-purge-is-listed-under-another-device.md)
- [An upgrade from 0.4.0 or 0.5.0 brings back a purged record's values as held](an-upgrade-brings-back-a-purged-record.md)
- [`attach` checked its limit last](attach-checks-its-limit-last.md)
- [`attachment rm` did not end its doubt](attachment-rm-does-not-end-its-doubt.md)
- [`audit` forgot what a removed device knew, and listed changed passwords again](audit-forgets-what-a-removed-device-knew.md)
- [`audit` listed every password, new ones too, after a removal of version 1](audit-lists-everything-after-an-old-removal.md)
- [`audit` misses a password that was copied from a purged record](audit-misses-a-copy-from-a-purged-record.md)
- [`audit` on a new or upgraded device missed a password that was saved unaware of a removal](audit-on-a-newcomer-goes-by-dates.md)
- [`audit` listed nothing after a removal under a wrong clock](audit-trusts-the-removers-clock.md)
- [`backup` and `export` ignored a failed flush of the folder](backup-ignores-a-failed-flush.md)
- [`backup` is silent about a lost earlier version of an attachment, of which `backup verify` warns](backup-is-silent-about-a-lost-earlier-attachment.md)
- [Automatic backups ended with no word when their device was lost](backups-ended-with-their-device.md)
- [The backup folder fell hours behind, or stayed empty, and `status` did not say so](backups-fall-behind-unsaid.md)
- [Backups went to the mount point of a disk that was away](backups-go-to-an-empty-mount-point.md)
- [`both` refused `--metrics-listen` and `--ws-listen`](both-lacks-two-options.md)
- [An address that accepted and failed hid a working one](broken-address-hides-a-working-one.md)
- [A browser that was approved for one vault could read the next in that folder](browser-approval-outlives-its-vault.md)
- [The browser's host kept a saved password after a lock](browser-host-keeps-a-saved-password.md)
- [A short saved password could outlast a lock in the browser's host](browser-host-may-keep-a-short-remnant.md)
- [Old versions of the extension fill one site's login into another site's form](browser-old-extension-fills-across-frames.md)
- [The browser saved half a surrogate pair as another character](browser-saves-half-a-character.md)
- [An old extension was served unasked where its version cannot be read](browser-temporary-extension-is-not-checked.md)
- [A browser's update lost its user name](browser-update-drops-the-user-name.md)
- [A browser's update was confirmed, and its password was then not offered, or offered to another site](browser-update-misses-its-site.md)
- [Bundles did not mend a rotted snapshot](bundles-did-not-mend-a-rotted-snapshot.md)
- [With no daemon, bundles do not convict a mailbox that hides edits](bundles-never-convict-a-lying-mailbox.md)
- [Bundles never joined a restored disk to a peer that had renewed since](bundles-never-reach-a-disk-restored-past-a-renewal.md)
- [The monthly cap did not silence a server that is not root](cap-does-not-silence-without-root.md)
- [The ssh-agent and `keystead ui` kept secrets in memory after a lock](clients-keep-secrets-after-a-lock.md)
- [Commands ignored, cut or misread their input](commands-guess-at-doubtful-input.md)
- [Devices that knew of different convictions shared no mailbox](convictions-part-two-devices.md)
- [A folder and its copy that take turns by mailbox never settled](copies-that-take-turns-never-settle.md)
- [A mailbox that had moved was said to have lost data](crossed-answers-accuse-a-mailbox-that-has-moved.md)
- [A CSV export did not come back as it left](csv-export-does-not-come-back.md)
- [A follow that was cut short had acknowledged edits that it then deleted](cut-short-follow-makes-edits-synced.md)
- [`daemon install` and `uninstall` claimed what they had not done](daemon-install-slips.md)
- [Once a mailbox had needed TCP, a daemon never read it by datagram again](daemon-never-returns-to-datagrams.md)
- [Damage to the attic went unseen, or cost its attachments](damage-to-the-attic-went-unseen.md)
- [A damaged store on a disk of its own was not replaced there](damaged-store-on-its-own-disk.md)
- [Data after a backup's end was ignored](data-after-a-backups-end-is-ignored.md)
- [Devices stayed away for two minutes after a cap was raised](devices-stay-away-after-a-cap-is-raised.md)
- [Devices that are all paired again doubt a sleeping peer](devices-that-are-all-paired-again-doubt-a-sleeper.md)
- [Devices that had met only by mailbox never made a direct link](devices-that-meet-by-mailbox-never-link.md)
- [Discarding a held copy purged its original](discarding-a-held-copy-purged-its-original.md)
- [After new keys, `doctor` fails for servers that the vault has left](doctor-fails-for-retired-servers-after-new-keys.md)
- [`doctor` passed a device whose `sync` failed](doctor-passes-a-device-that-cannot-sync.md)
- [The vault's doubts are out of date after a first read](doubts-after-a-first-read-are-stale.md)
- [Edits were held after a restore and a renewal](edits-are-held-after-a-restore-and-a-renewal.md)
- [Edits are pushed only to silent relays](edits-are-pushed-only-to-silent-relays.md)
- [Edits waited for timeouts while the relays were down or lying](edits-wait-for-paths-that-are-gone.md)
- [No event told an app that its records had come into doubt](events-omit-records-that-a-doubt-outdates.md)
- [`export` leaves out a held value that was replaced, with no warning](export-omits-a-replaced-held-value.md)
- [An export omitted old values that the history lists](export-omits-old-values-that-history-lists.md)
- [Exports altered one-time codes in silence](exports-alter-one-time-codes-in-silence.md)
- [A generated password that was never used passes for the login](extension-draft-passes-for-the-login.md)
- [A site covers the chooser and steals the tap](extension-chooser-can-be-covered.md)
- [A fill writes over what was typed in other fields](extension-fills-over-other-fields.md)
- [A new password is offered to the account that was not filled in](extension-forgets-the-filled-account.md)
- [Typed logins are lost before they can be saved](extension-loses-waiting-logins.md)
- [Common forms bring no offer to save](extension-misses-common-forms.md)
- [The extension offers a refused password after the right one was filled in](extension-offers-a-refused-password.md)
- [An older offer undoes a change of password](extension-older-offer-undoes-a-change.md)
- [A later tap replaces the password that was sent](extension-reads-a-tidied-form.md)
- [The extension stops syncing, and says nothing](browser-stays-closed-after-a-full-disk.md)
- [The page drops a generated password](editor-drops-a-generated-password.md)
- [A frozen tab never lets the vault go](frozen-tab-keeps-the-vault.md)
- [A browser that has lost its vault says "Welcome"](lost-store-is-greeted-with-welcome.md)
- [Secrets stay in clear text while the page is hidden](page-shows-secrets-after-it-was-hidden.md)
- [A download that the browser refused counts as a backup](refused-download-counts-as-a-backup.md)
- [One stray answer from its address locks the web app out](stray-answer-locks-the-web-app-out.md)
- [Firefox returns a minute after its server](firefox-returns-a-minute-after-its-server.md)
- [A later form replaces the login that waits to be saved](extension-drops-a-login-for-a-pin.md)
- [The extension offers one account's new password only to another](extension-offers-the-wrong-account.md)
- [The extension offers to save a site's scrambled copy of a password](extension-saves-a-scrambled-password.md)
- [The extension takes the last masked field for the new password](extension-takes-the-wrong-field.md)
- [A failed flush of the tail, and a later power cut, lost the vault](failed-tail-flush-then-power-cut.md)
- [A mailbox's false notices went unlogged if its next answer was forged too](false-notices-go-unlogged-beside-a-forged-answer.md)
- [`backup --force` and the rotation destroyed the last copy of an attachment](force-destroys-the-last-copy-of-an-attachment.md)
- [`--force` wrote over the store](force-writes-over-the-vault.md)
- [Four small faults of the clients](four-small-faults-of-clients.md)
- [Three frozen mailboxes stall devices that take turns, beside an honest fourth](frozen-mailboxes-stall-turns-beside-an-honest-one.md)
- [Git was denied a valid token](git-is-denied-a-valid-token.md)
- [Beside another helper, git's login was trashed, or a purged one came back](git-misjudges-other-helpers.md)
- [The git helper missed a later helper that was set for one address](git-misses-a-helper-for-one-address.md)
- [Git's helper named a record after a token](git-names-a-record-after-a-token.md)
- [On a removed device git was given a refused token for ever](git-never-prompts-on-a-removed-device.md)
- [A git that began on a full disk put the old token back](git-on-a-full-disk-puts-the-old-token-back.md)
- [Git failed every second time once one of two tokens in conflict was revoked](git-refusal-is-of-the-whole-conflict.md)
- [An old token in a remote's address replaced the new one](git-remote-saves-its-old-token.md)
- [Git's cache brought back a purged token](git-second-helper-revives-a-token.md)
- [Git stored an old token over a new one, and trashed newer ones](git-stores-an-old-token-over-a-new-one.md)
- [An empty password in git's address trashed the valid token](git-with-an-empty-password-trashes-a-token.md)
- [Handshakes greet a server that is back](handshakes-greet-a-server-that-is-back.md)
- [Healing a mailbox deleted the operator's files](healing-deletes-the-operators-files.md)
- [`held accept --device` missed values that a move had brought](held-accept-by-device-misses-moved-values.md)
- [Hide counted a value as seen](hide-counts-a-value-as-seen.md)
- [Import misplaced or misdated passwords](import-misplaces-or-misdates-a-password.md)
- [Import named a login after its user's mail host](import-names-a-login-after-a-mail-host.md)
- [If two devices import different exports while apart, the older password can be shown](imports-made-apart-show-the-older-password.md)
- [`invite` waited for ever if its newcomer died after the welcome](invite-waits-for-a-dead-newcomer.md)
- [`--json` put plain text in a `.kdbx` file](json-flag-writes-plain-text-to-a-kdbx-file.md)
- [Mailboxes' heads crowd out the pages that a device is fetching](large-heads-crowd-out-pages.md)
- [Four leads on records](leads-on-records.md)
- [A server took limits under which nobody could pair](limits-that-stop-pairing.md)
- [`list convict` and `list sign` passed over slips in silence](list-commands-pass-over-slips.md)
- [A listing showed part of an address's password](listing-shows-part-of-a-password.md)
- [With no daemon, `lock` left a waiting `export` open](lock-with-no-daemon-leaves-a-command-open.md)
- [Six long answers shared a narrow link, and none came whole](long-answers-share-a-narrow-link-and-none-ends.md)
- [The advice for lost keys went in a circle](lost-keys-advice-goes-in-a-circle.md)
- [A mailbox did not restart on a full disk](mailbox-does-not-start-on-a-full-disk.md)
- [Mailboxes are back late after an outage](mailboxes-are-back-late-after-an-outage.md)
- [Mending a snapshot from its spare stored the plaintext](mending-from-a-spare-stored-plaintext.md)
- [An app can make a vault whose paper key nobody has seen](mobile-lacks-three-options.md)
- [Changing `--month-starts` forgot the month's traffic](month-day-forgets-the-traffic.md)
- [`moved-from` was deleted with edits that the move could not read](moved-from-goes-with-unread-edits.md)
- [Word of removals, or a restored reader, displaced a left edit](word-of-removals-displaces-a-left-edit.md)
- [A sweep left a mailbox while the device was still fetching its own slot](a-sweep-leaves-its-own-slot-half-read.md)
- [New keys beside nearly full mailboxes put left edits out of reach](new-keys-stall-on-nearly-full-mailboxes.md)
- [A nearly full mailbox stopped taking small edits](a-nearly-full-mailbox-stops-taking-small-edits.md)
- [Confirmed edits still left the mailboxes before their week had ended](a-checkpoint-drops-a-confirmed-left-edit.md)
- [A second move deleted `moved-from`, with edits that the first could not read](a-second-move-deletes-moved-from.md)
- [`mv` left a folder whose name begins with a slash](mv-leaves-a-folder-with-a-slash.md)
- [A nearly full mailbox refused a single password](nearly-full-mailbox-refuses-an-edit.md)
- [New keys or a newcomer ended the doubt of a sole device that was put back](new-keys-or-a-newcomer-end-a-sole-devices-doubt.md)
- [A new machine whose sponsor is removed doubted a sleeping peer](new-machines-doubt-a-sleeper.md)
- [A new server list ended the reading of old keys' slots](new-servers-end-the-reading-of-old-keys-slots.md)
- [Two devices that share only a standby relay never agree](nobody-calls-on-a-standby-relay.md)
- [One bad bit refused the whole vault](one-bad-bit-refuses-the-vault.md)
- [One file imported on two devices can show an old password, and exports its history twice](one-file-imported-on-two-devices.md)
- [One lost act cost a folder, or its peer](one-lost-act-cost-a-folder.md)
- [One lost file in Chromium's profile kept the vault from opening, or from syncing](one-lost-file-of-chromium-locks-the-vault.md)
- [One network can keep volunteers from registering](one-network-keeps-volunteers-from-registering.md)
- [Once any peer had answered, `sync` needed no mailbox](one-peers-answer-excuses-unread-mailboxes.md)
- [A server on one port helped with no hole punching, and failed `list probe`](one-port-punches-no-holes.md)
- [One purged history blocked the undo of a whole folder](one-purged-history-blocks-the-undo-of-a-folder.md)
- [One rotted attachment stopped every backup](one-rotted-attachment-stopped-every-backup.md)
- [Ordinary addresses were hidden as tokens](ordinary-addresses-are-hidden.md)
- [Quick keys copied from a row of the last search](page-quick-keys-copy-the-last-record.md)
- [The page's removal of several devices stopped at the first failure](page-removal-of-several-devices-stops-half-way.md)
- [The page stayed at "starting" beside a running daemon](page-stays-at-starting.md)
- [The page's save took an equal value as seen](page-takes-an-equal-value-as-seen.md)
- [Undo in the page's editor rewrote mixed line ends](page-undo-rewrites-line-ends.md)
- [Pairing again answered for the owner](pairing-again-answered-for-the-owner.md)
- [Pairing a salvaged folder again dropped a stranded value](pairing-again-drops-a-stranded-value.md)
- [Pairing a folder again took 30 seconds more than it needed](pairing-again-waits-for-a-sponsor-that-has-left.md)
- [Passkeys departed from WebAuthn](passkeys-depart-from-webauthn.md)
- [`list probe --retire` could retire every mailbox](probe-retires-every-mailbox.md)
- [A prompt saved half of a pasted key](prompt-saves-half-a-key.md)
- [`purge --history` passed for an edit that created the record](purge-history-passes-for-an-edit.md)
- [Purging a history trashed a record that had outlived a purge](purge-history-trashes-a-record-that-outlived-a-purge.md)
- [`purge --now` did not name a kept export, or an earlier backup folder](purge-now-omits-files-that-it-wrote.md)
- [Purging a history confirms a removal that is held later](purging-a-history-confirms-a-removal-that-is-held-later.md)
- [Rare crossings that lost a value, or showed a wrong one](rare-crossings-that-lost-a-value.md)
- [A device that knew it was behind gave old passwords in silence](reads-are-silent-while-behind.md)
- [A recovery on a slow link could reach some devices late](recovery-on-a-slow-link-arrives-late.md)
- [A renewal after a restore lost an edit that lay in the mailboxes](renew-after-a-restore-loses-a-left-edit.md)
- [A `renew` during an `invite` paired a device whose `join` failed](renew-during-an-invite-accuses-an-onlooker.md)
- [`renew --name` was refused in a vault of 32 devices](renew-with-a-name-is-refused-in-a-full-vault.md)
- [A renewal while the peer is away ends a restored device's doubt](renew-with-a-peer-away-ends-the-doubt.md)
- [Restart did nothing on a first visit](restart-did-nothing-on-a-first-visit.md)
- [`restore` says that a record is not in the trash, once its path is used again](restore-misses-a-record-whose-path-is-used-again.md)
- [`retire` and `purge --now` deleted files that were not the device's](retire-deletes-the-owners-files.md)
- [`retire` never ended once an attachment had been given up](retire-waits-beside-a-lost-attachment.md)
- [Retiring erases the last copy of a purged attachment](retiring-erases-a-purged-attachment.md)
- [A revoked token went on working](revoked-token-goes-on-working.md)
- [A device erased without looking for rot in its attachments](rot-in-an-attachment-is-not-looked-for.md)
- [`run` gave a name and a password from two versions](run-mixes-two-versions.md)
- [`run` swallowed a signal that came just before its program started](run-swallows-a-late-signal.md)
- [`search` and `show` gave away hidden values](search-and-listings-give-away-hidden-values.md)
- [`search --site --json` printed the secrets of a login with a conflict](search-by-site-prints-a-conflicts-secrets.md)
- [Secrets stayed in an app's memory after a lock](secrets-outlast-a-lock-in-apps.md)
- [`servers set` took an empty list unasked](servers-set-takes-an-empty-list.md)
- [A mailbox hung at its first write, ran out of files, or emptied a later store; a fetch leaked its socket](servers-start-and-descriptors.md)
- [A settled address got the other site's one-time code and PIN](settled-address-gets-the-other-sites-values.md)
- [Seven causes of rejected scripts, each a line or two](seven-causes-of-rejected-scripts.md)
- [Short backups passed for whole ones](short-backups-pass-for-whole.md)
- [Strangers who fall silent delay every retirement](silent-strangers-delay-every-retirement.md)
- [Six dead mailboxes cut a vault off for two minutes](six-dead-mailboxes-cut-a-vault-off-for-minutes.md)
- [An export without an attachment replaced one that had it](skip-missing-replaces-a-whole-export.md)
- [Slow servers keep a transfer from a relay that is prompt again](slow-liars-keep-a-transfer.md)
- [A device can go on using spare servers after the usual ones are back](spare-servers-stay-in-use-after-a-return.md)
- [A split export deleted the owner's numbered copies](split-export-deletes-numbered-copies.md)
- [The ssh-agent dropped good keys, and signed with SHA-1](ssh-agent-gives-up-too-soon.md)
- [Three things put off `stale`](stale-is-put-off.md)
- [Starts with a wrong date used up the 30 days](starts-with-a-wrong-date-age-the-store.md)
- [`status --check` hid a local-only edit behind a doubt](status-check-hides-a-local-only-edit.md)
- [`status` said "ok" above its own error, and beside an unanswered notice](status-said-ok-above-an-error.md)
- [Devices that count each other as strangers pass the idle budget on a lossy link](strangers-chatter-on-a-lossy-link.md)
- [Swapped names fooled `held`, `log` and `undo`](swapped-names-fool-held-and-undo.md)
- [Beside a daemon, `sync` skipped a mailbox that was back](sync-beside-a-daemon-skips-a-mailbox.md)
- [`sync` dropped a left edit when it heard of its author's restore during the fetch](sync-drops-a-left-edit-when-the-restore-is-heard-second.md)
- [`sync` exited 0 before it had dialled a mailbox whose UDP was newly filtered](sync-ends-before-a-spared-mailbox-is-dialled.md)
- [`sync` exits 0 although a mailbox shows a deposit that it could not read](sync-exits-0-without-an-edit-that-it-could-not-read.md)
- [On a far link, `sync` exited 0 without a mailbox whose UDP had been filtered](sync-gives-up-a-far-mailbox-without-udp.md)
- [`sync` passed over an edit that a peer had left before it was restored](sync-passes-over-a-left-edit-of-a-restored-peer.md)
- [`sync` exited 0 without an edit that lay in mailboxes which it could reach](sync-passes-over-an-edit-in-the-outer-mailboxes.md)
- [`sync` succeeded in a vault that the owner had left](sync-succeeds-in-a-vault-that-was-left.md)
- [`sync` took the word of a mailbox that had gone back, or was convicted](sync-trusts-a-mailbox-that-went-back.md)
- [Syncing both devices in turns did not end `stale`](syncing-in-turns-does-not-end-stale.md)
- [The browser was told "no logins" for a held one](the-browser-is-told-no-logins-for-a-held-one.md)
- [A server behind a reverse proxy never announced its monthly cap](the-cap-is-not-announced-behind-a-proxy.md)
- [The lab's checker saw a fork in a row that was left out](the-checker-sees-a-fork-in-a-row-that-is-left-out.md)
- [The lab's checker took an old echo to end `stale`](the-checker-takes-an-old-echo-to-end-stale.md)
- [`--clip` wiped an image, and an old `wl-copy` wrote the secret to disk](the-clipboard-loses-an-image-or-writes-a-secret.md)
- [The daemon said "locked", kept its keys, and paired a newcomer](the-daemon-says-locked-and-keeps-its-keys.md)
- [The page still asks for a backup after one](the-demand-for-a-backup-stays.md)
- [The editor hid a conflict, or made a false one](the-editor-hides-or-invents-a-conflict.md)
- [The first lookup of a site left out a warning, and named the wrong device](the-first-lookup-leaves-out-a-warning.md)
- [The hunt for mailboxes shook hands in a crowd](the-hunt-shakes-hands-in-a-crowd.md)
- [The lab guessed that a warning of a silent peer had been withdrawn](the-lab-guessed-that-a-warning-was-withdrawn.md)
- [After a move, the old paper key opened the files of a damaged store](the-old-paper-key-opens-damaged-files.md)
- [After a move, the old paper key opened `moved-from` and its damaged files](the-old-paper-key-opens-the-vault-that-was-left.md)
- [The page could not export while an attachment was missing](the-page-cannot-export-without-an-attachment.md)
- [The page could not save a record with a field named "URL"](the-page-cannot-save-a-field-named-URL.md)
- [The page copied the password of another record](the-page-copies-another-records-password.md)
- [The editor copied dots for a password](the-page-copies-dots.md)
- [The page cut a file that was saved again after it was chosen](the-page-cuts-a-file-that-was-saved-again.md)
- [The page said "was not saved" of a save that was stored](the-page-denies-a-stored-save.md)
- [The page did other than was asked](the-page-does-other-than-was-asked.md)
- [The page dropped a generated password in silence, and denied work that it had done](the-page-drops-a-generated-password.md)
- [After a removal, the page said that nothing needed the owner](the-page-hides-a-thiefs-edits.md)
- [The page was green when the commands warned](the-page-is-green-when-commands-warn.md)
- ["Still local-only" stayed beside "Your edits are synced"](the-page-keeps-an-old-verdict.md)
- [The page lost a record that was renamed](the-page-loses-a-record-that-is-renamed.md)
- [Dismissing an alarm took "Pair again" with it](the-page-loses-pair-again.md)
- [The page offered a restored device new keys, for ever](the-page-offers-new-keys-for-ever.md)
- [Firefox showed a PDF attachment that was to be saved](the-page-shows-a-pdf-attachment.md)
- [The page saved a short backup with no warning, during a long fetch](the-pages-backup-is-short-during-a-fetch.md)
- [The paper key missed a value that a purge took beside a false snapshot](the-paper-key-missed-a-value-beside-a-false-snapshot.md)
- [The probe passes a mailbox that refuses every deposit](the-probe-passes-a-full-mailbox.md)
- [The rotation deleted the owner's copy, and nothing on a full disk](the-rotation-deletes-the-owners-copy.md)
- [The ssh-agent signed with a passkey's private key, and listed one key twice](the-ssh-agent-signs-with-a-passkey.md)
- [The web app overlooked the owner's own servers](the-web-app-overlooked-own-servers.md)
- [The year benchmark waited for a password that its device could not get](the-year-benchmark-waits-for-a-password-it-cannot-get.md)
- [A pasted one-time-code key gave wrong codes](totp-misreads-a-pasted-key.md)
- [Two upgraded devices that took turns each told the owner to upgrade the other](turns-stay-local-only-after-an-upgrade.md)
- [Two logins of one path share their fields, if their addresses are in different fields](twins-with-no-address-in-conflict-share-fields.md)
- [Two dead gateways left a device deaf for 26 s](two-dead-gateways-deafen-a-device.md)
- [Two mailboxes hand each other the turn for attachments](two-mailboxes-hand-each-other-the-turn.md)
- [One site was offered another's password](two-sites-logins-merge.md)
- [Two clocks that are equally slow delete the attic at once](two-slow-clocks-end-the-attic.md)
- [Two updates of one login from the browser conflict with each other](two-updates-from-the-browser-conflict.md)
- [After a removal, two yeses moved a whole import to the trash](two-yeses-trashed-an-import.md)
- [`undo --device NAME` also reverted the device that replaced it](undo-by-name-reverts-the-replacement-device.md)
- [`undo --paper` listed a held password as the owner's own](undo-paper-gives-a-thiefs-password-to-the-owner.md)
- [`undo --paper` split a record whose purge had crossed an acceptance](undo-paper-splits-a-record-with-a-void-copy.md)
- [Undo revives a copy whose original was replaced](undo-revives-a-copy-whose-original-was-replaced.md)
- [`undo --since` offered to trash salvaged records](undo-since-trashes-salvaged-records.md)
- [`undo` took a later equal value for that of the undone edit](undo-takes-an-equal-value-for-its-own.md)
- [Undoing a thief's edits brought back one of his own](undoing-a-thiefs-edits-brought-back-his-own.md)
- [Undoing a thief's purge undid the owner's too](undoing-a-thiefs-purge-undid-the-owners.md)
- [A vault stopped taking editions](vault-stops-taking-editions.md)
- [`backup verify` called a whole backup short, after an upgrade from 0.4.0](verify-calls-a-whole-backup-short.md)
- [Verify passed a chunk with one wrong byte](verify-passed-a-chunk-with-one-wrong-byte.md)
- [A rotted snapshot stopped backups beside a peer](what-a-rotted-snapshot-still-costs.md)
- [Five small things that tripped a newcomer](what-tripped-a-newcomer.md)
- [Word of a removal expired hours after its remover's last sync](word-of-a-removal-expires-though-kept.md)
- [The mark for a record that only browsers have copied could not be seen](the-hollow-dot-was-invisible.md)
- [A pattern gave a login to a look-alike domain](a-pattern-gave-a-login-to-a-look-alike.md)
- [The Public Suffix List was nearly a year old](the-public-suffix-list-was-a-year-old.md)
- [A second import mixed accounts, and lost logins](a-second-import-mixed-accounts.md)
- [Two accounts, or a card and a login, at one path became one record](two-accounts-at-one-path-became-one.md)
- [A new address got a password that had crossed it](a-new-address-got-a-password-that-crossed-it.md)
- [Imports and exports left parts of logins out, unnamed](files-lost-logins-unnamed.md)
- [A follower, a move or an undone purge gave a secret to another site or account](a-copied-record-paired-secrets-otherwise.md)
- [Smaller faults of a second import](smaller-faults-of-a-second-import.md)
- [A sync did not pass on what it signed last](a-sync-kept-what-it-signed-last.md)
