# Journal

Each file records one design decision: the problem, the options with their numbers, the wrong guesses, and the choice. The files are history, and
their figures are of the commits that they name. For the product as it is, read the [architecture](../docs/develop/architecture.md) and the rest of `docs/`.

To understand today's design, start with these:

- **What no device guesses:** [erasing by agreement](erasing-by-agreement.md), [exact cuts](exact-cuts.md), [the paper key's list](the-roll.md) and [the version gate](version-gate.md).
- **Why a lie shows:** [fork consistency](fork-consistency.md), and [when `sync` may succeed](what-sync-claims.md).
- **Speed and scale:** [datagrams](datagrams.md), [a crowd](crowd.md), [measuring the link](measuring-the-link.md) and [the whole storm](where-the-storms-time-goes.md).
- **The code's shape:** [the move](the-move.md), [the replica](replica.md) and [joining its parts](joining-the-parts.md).

[bugs/](bugs/README.md) has a file for each bug, and an index of which are open.

**Replaced** marks a design that is gone, and **‡** one of which a part is: the top of its file says which. **†** marks a decision that stands, but whose details or figures are from before format version 2.

| Topic | File | Is about |
|---|---|---|
| History | [erasing-by-agreement](erasing-by-agreement.md) | why nothing is erased until every device has agreed, and what that costs |
| | [what-an-edit-has-seen](what-an-edit-has-seen.md) | why a purge ends only what it names, and housekeeping is no edit |
| | [refusing-crossings](refusing-crossings.md) | two waits, and no acceptance of a held purge |
| | [causes-of-rejected-scripts](causes-of-rejected-scripts.md) | why a purge waits for another device's, and what the model still rejects |
| | [reserves-only-join-the-history](reserves-only-join-the-history.md) | why a restore that crosses a purge comes back empty |
| | [no-clock-excuses-anything](no-clock-excuses-anything.md) | six guards that asked a clock, and what each costs without one |
| | [old-values](old-values.md), [regaining-old-values](regaining-old-values.md) | keeping every earlier value, also those that a checkpoint left out |
| | [exact-history](exact-history.md) ‡ | erasing old revisions and still knowing which they were |
| | [late-history](late-history.md) ‡ | keeping records the same whether an edit comes before a checkpoint or after |
| | [fork-consistency](fork-consistency.md) † | what comes from SUNDR and Depot, and why mailboxes sign |
| | [last-losses](last-losses.md) | edits erased unread, skipped attachments, and a removal ahead of its cut |
| | [record-merge](record-merge.md) † | merging edits into records |
| | [version-1-migration](version-1-migration.md) | carrying old vaults into version 2 |
| | [checkpoints](checkpoints.md), [branches-under-checkpoints](branches-under-checkpoints.md) | **replaced** by exact-history: erasing by number, then by trails |
| | [record-commands](record-commands.md), [bringing-records-back](bringing-records-back.md) | acting only on what the owner saw, and undoing a purge |
| | [restores-and-purges](restores-and-purges.md) | keeping a restored record from a purge that had not heard of it |
| | [copies-share-their-originals-fate](copies-share-their-originals-fate.md) | what a purge, a removal or a move does to a copied value |
| | [given-up-edits](given-up-edits.md) ‡ | bringing back edits that a checkpoint did without |
| Devices | [acts-and-places](acts-and-places.md) † | membership apart from history, and a vault's addresses |
| | [exact-cuts](exact-cuts.md) | a removal keeps what its signer had, by no clock |
| | [the-roll](the-roll.md) | the paper key signs the list of members |
| | [removal-bounds](removal-bounds.md) ‡ | when a removed device's edit applies |
| | [hand-over](hand-over.md) | what a folder brings when it is paired again |
| | [retiring](retiring.md) | a device that leaves by itself, and renaming one |
| | [new-paper-key](new-paper-key.md) | replacing the paper key by a move to a new vault |
| | [copies-and-locked-thieves](copies-and-locked-thieves.md), [running-copies](running-copies.md) | restored, copied and stolen devices |
| | [beyond-peers](beyond-peers.md) | suspended devices, long sleepers, and copies with no peer |
| | [a-stored-standing-for-copies](a-stored-standing-for-copies.md) | telling a copied folder from a restored one |
| | [a-slot-is-left-only-when-all-is-kept](a-slot-is-left-only-when-all-is-kept.md) | what a restored device does with the edits in its own mailbox slots |
| | [own-slots](own-slots.md) | why a device reads its own slots before it leaves them, whatever its disk says |
| | [a-confirmed-page-stays](a-confirmed-page-stays.md) | why a left edit stays in its slot after all have confirmed it, and what that costs |
| | [a-restore-needs-no-new-keys](a-restore-needs-no-new-keys.md) | why a restore is cured by syncing and an acknowledgement |
| | [silence-means-no](silence-means-no.md) | who may answer for the owner |
| | [a-browsers-word](a-browsers-word.md) | what a device in a browser counts for |
| | [word-of-a-removal](word-of-a-removal.md) | getting a removal to every device, on every path |
| | [version-gate](version-gate.md) | why releases do not sync with each other |
| | [stored-data-at-0.8.0](stored-data-at-0.8.0.md) | what five earlier releases wrote, opened by this one, and the samples that the tests keep |
| | [thousands-of-devices](thousands-of-devices.md) | keeping messages small as devices come and go |
| Exchanges | [exchange](exchange.md) | who tells whom, and when a mailbox is written |
| | [what-sync-claims](what-sync-claims.md) | what exit 0 from `sync` means, peer by peer |
| | [one-list-of-sites](one-list-of-sites.md) | where an edit may lie, for authors, readers and removers |
| | [every-device-sweeps](every-device-sweeps.md) | who reads what a lost device left, with which keys, and what is a doubt |
| | [six-mailboxes](six-mailboxes.md) | when `sync` may succeed on the word of mailboxes |
| | [reach](reach.md) | a vault whose first six mailboxes all fail |
| | [far-mailboxes](far-mailboxes.md) | meeting beyond the first twelve mailboxes |
| | [short-visits](short-visits.md), [unit-costs](unit-costs.md) | the round trips and bytes of a `sync`, and the processor time of each operation |
| | [losing-the-relays](losing-the-relays.md) | edits while every relay is down or lying |
| | [bad-days](bad-days.md) | edits and wakes while many servers are dead |
| | [transfers](transfers.md) ‡ | backlogs and attachments on slow links |
| | [measuring-the-link](measuring-the-link.md) | windows and turns by a link's rate and least round trip |
| | [crowd](crowd.md) | input before timers, the muster, and what a return still costs |
| | [taking-turns](taking-turns.md) ‡ | what devices that are never online together still wait for |
| | [first-sync](first-sync.md) | a newcomer, and any transfer, on a fast and distant link |
| | [a-head-start](a-head-start.md) | sending the vault behind the welcome |
| | [compressing-bulk](compressing-bulk.md) | what may enter a compressor |
| | [a-start-with-many-edits](a-start-with-many-edits.md) | why 1,000 missed edits are no quicker |
| | [one-keeper](one-keeper.md) | one device leaves an absent peer's backlog, and the others add to it |
| | [a-promise-has-room](a-promise-has-room.md) | why what is called left is not pushed out by the quota |
| | [what-an-absent-device-costs](what-an-absent-device-costs.md) | the bytes that a lost device still takes |
| | [less-for-each-return](less-for-each-return.md) | quiet word, and what a return still costs a mailbox |
| | [a-return-cost-twice-as-much](a-return-cost-twice-as-much.md) | a slower return of a crowd, and the handshakes that began it too early |
| | [paths-are-judged-by-delivery](paths-are-judged-by-delivery.md) | how a device that gets nothing finds the one path that works, without feeding a crowd |
| | [starved-devices](starved-devices.md) | why the timeouts' clock stands still on a starved device, and what each change gains alone |
| | [what-a-return-sends](what-a-return-sends.md) | whom each message of a return serves, and why the slowest vaults finish with the crowd |
| | [what-a-step-costs](what-a-step-costs.md) | where a returning device's time goes, and the little that fewer commits and steps gain |
| | [floors](floors.md) ‡ | costs that we took for floors; **overturned** by crowd and datagrams |
| | [jams](jams.md) ‡ | where a slow link's bytes went, and why an act now crosses it once |
| | [envelopes](envelopes.md) | one message format with no handshake |
| | [relay-copies](relay-copies.md) †, [mailbox-watching](mailbox-watching.md) † ‡ | why a device uses two relays and three mailboxes at once |
| | [bulk-sources](bulk-sources.md) | fetching an attachment from one source or three |
| | [scouting-before-a-trial](scouting-before-a-trial.md) | why a transfer no longer hops between paths |
| | [redials](redials.md) | how often a device dials servers that are down or crowded |
| | [storms](storms.md) † | every device returning at once |
| | [push](push.md) | waking a sleeping phone |
| | [roundups](roundups.md), [chatter](chatter.md) | **replaced** by exchange: who told whom after an edit in version 1 |
| Networks | [direct-links](direct-links.md) | finding a peer, and when to link |
| | [changing-networks](changing-networks.md) | a new address, and waking from sleep |
| | [one-burst-for-each-keep-alive](one-burst-for-each-keep-alive.md) | an idle phone's radio |
| | [gateways](gateways.md) | relays that carry datagrams and connections for devices with no UDP |
| | [datagrams](datagrams.md), [datagrams-on-the-device](datagrams-on-the-device.md) | sealed datagrams, tickets and leases, and the transports that lost |
| | [liveness](liveness.md), [idle-behind-proxies](idle-behind-proxies.md) | noticing dead connections cheaply |
| | [datagram-watching](datagram-watching.md) | **replaced** by datagrams: watching a mailbox over TCP or by UDP |
| | [wake-bytes](wake-bytes.md) † | the bytes of a connection |
| Servers | [server-protocol-2](server-protocol-2.md) | reads, ranges and slow links |
| | [server-lists](server-lists.md) | lists that vaults follow |
| | [the-server-list](the-server-list.md) | the list's version 3: weights, vouching, anchors and differences. It is not built |
| | [one-port](one-port.md) | relay, mailbox and browsers on one port; certificates, proxies and small hosts |
| | [the-keeper](the-keeper.md) | a pool that keeps itself: registration, probes, and telling a server's fault from the keeper's |
| | [a-mailbox-in-batches](a-mailbox-in-batches.md) | fewer system calls and commits for each datagram |
| | [what-a-mailbox-sheds](what-a-mailbox-sheds.md) | which work an overloaded mailbox drops first |
| | [a-storm-that-ends](a-storm-that-ends.md) | why an overload feeds itself, and what ends it in a model |
| | [idle-devices-in-a-crowd](idle-devices-in-a-crowd.md) | why a late mailbox is sent no more, and what that costs |
| | [lost-ticket-keys](lost-ticket-keys.md) | who gets a handshake first when a mailbox refuses every ticket |
| | [more-from-each-core](more-from-each-core.md) | what an ask, a read and an fsync cost a mailbox, and the floor of load 4 |
| | [a-server-at-home](a-server-at-home.md) | a daemon that runs its vault's own server |
| | [relay-event-loop](relay-event-loop.md) | goroutines or epoll |
| | [mailbox-store](mailbox-store.md), [mailbox-tail](mailbox-tail.md), [mailbox-signatures](mailbox-signatures.md) | the mailbox's commit, compaction and signing |
| | [damaged-mailboxes](damaged-mailboxes.md) | healing after damage |
| | [mailbox-cost](mailbox-cost.md) | batched receipts, wakes from memory and shared commits |
| | [bounding-the-bill](bounding-the-bill.md), [monthly-cap](monthly-cap.md) | a volunteer's limits |
| | [fair-shares](fair-shares.md) | greedy tenants, crowded addresses and overload |
| | [overloaded-mailboxes](overloaded-mailboxes.md) | why an overload fed itself |
| The store | [store-faults](store-faults.md), [power-cuts](power-cuts.md) | replaced files, full disks and lost power |
| | [salvage](salvage.md) | keeping all that verifies of a damaged store |
| | [what-a-file-may-replace](what-a-file-may-replace.md) | why a backup or an export replaces a file only on proof |
| | [the-phones-seam](the-phones-seam.md) | the interfaces under the driver, and a store for IndexedDB |
| | [a-lost-base](a-lost-base.md) | going on without part of a snapshot |
| | [stranded-edits](stranded-edits.md) | what an edit above lost history counts for |
| | [tail-on-slow-disks](tail-on-slow-disks.md) | whether the write-ahead tail earns its place |
| | [large-vaults](large-vaults.md) | keeping work that grows with the vault out of an edit's way |
| | [listing-and-filling](listing-and-filling.md) | listing 30,000 records, and merging only one site |
| Programs | [replica](replica.md) | splitting what is accepted from when it is sent |
| | [joining-the-parts](joining-the-parts.md) | half as many packages in the vault |
| | [one-account-of-doubt](one-account-of-doubt.md) | one list of what a device lacks, for every client |
| | [what-a-follower-brings](what-a-follower-brings.md) | one rule for the values that a move left behind |
| | [a-purge-leaves-stubs](a-purge-leaves-stubs.md), [a-purge-after-the-backup](a-purge-after-the-backup.md) | purges that cross a copy or a recovery |
| | [reading-abandoned-deposits](reading-abandoned-deposits.md) | edits that a restored device has forgotten in a mailbox |
| | [shedding-dials](shedding-dials.md) | what an overloaded server turns away |
| | [git-helper-notes](git-helper-notes.md) | how the git helper tells a new login from an echo |
| | [sides-of-a-login](sides-of-a-login.md) | which values of a conflict go to which site |
| | [telling-a-reload-from-a-reopened-tab](telling-a-reload-from-a-reopened-tab.md) | keeping a closed tab of the page closed |
| | [scheduler-packages](scheduler-packages.md) | what could leave the scheduler |
| | [the-move](the-move.md), [library-and-lab-layout](library-and-lab-layout.md) | a tree and names that show the layers |
| | [public-api](public-api.md) †, [apps](apps.md) | the library's calls, and what a phone app needs |
| | [daemon](daemon.md) | sharing one vault between commands |
| | [operations](operations.md) | one table of operations for every client |
| | [page](page.md) | the local page |
| | [page-on-a-phone](page-on-a-phone.md) | its layout for a thumb, kinds of record, and Back |
| | [the-web-app](the-web-app.md) | a device in a browser, and who serves its code |
| | [the-web-apps-speed](the-web-apps-speed.md) | what made it smaller and quicker, and what did not |
| | [the-extension](the-extension.md) | filling logins from a device inside the browser |
| | [typed-and-filled](typed-and-filled.md) | what the extension counts as typed, and whose form it is |
| | [one-inventory](one-inventory.md) | what must be proved before a copy of the vault is destroyed |
| | [backups-that-happen](backups-that-happen.md) | rotating backups, and restarting a daemon |
| | [unlocking](unlocking.md) | a prompt with no terminal, and locking with the screen |
| | [windows](windows.md) | installing there, and what Wine can show |
| | [fewer-words](fewer-words.md) | a short help, and one verdict |
| | [autofill-copy](autofill-copy.md) | a KDBX file for a phone's app that fills |
| | [the-page-in-two-browsers](the-page-in-two-browsers.md) | testing the page in Chromium too |
| | [browser](browser.md), [site-matching](site-matching.md) | filling in a browser, and which site gets a login |
| | [passkeys](passkeys.md) | signing in without a password, through the browser's host |
| | [credential-exchange](credential-exchange.md) | importing what phones export |
| | [first-hour](first-hour.md) | what tripped a model that began from the README |
| | [audit](audit.md), [desktop](desktop.md) | which passwords to change, and CSV; the user service, notifications and the SSH agent |
| | [import-export](import-export.md) | other password managers' files |
| | [rules-for-filling](rules-for-filling.md) | keeping each product's rules against filling |
| | [a-later-export](a-later-export.md) | what a second import may change |
| | [items-kept-whole](items-kept-whole.md) | importing a login whole; edits that cross; who becomes a twin |
| | [copies-keep-their-sight](copies-keep-their-sight.md) | pairing secrets after a move, a follower or an undone purge |
| Testing | [simulator](simulator.md) †, [simulated-links](simulated-links.md), [simulated-turns](simulated-turns.md), [long-runs](long-runs.md) | the simulator, and what it found |
| | [checking-left-edits](checking-left-edits.md) | holding each `sync` to its word "left", and what that finds |
| | [a-model-of-every-command](a-model-of-every-command.md) | judging the merge by a model that shares none of it |
| | [virtual-clock](virtual-clock.md) | the library's tests on a virtual clock, and what they still catch |
| | [ci](ci.md) | where the time of CI went, and tests that failed by chance |
| | [two-reports-of-loss](two-reports-of-loss.md) | a starved fleet, and attachments after many restores |
| | [simulating-agreement](simulating-agreement.md) | holding erasing and cuts to their rules |
| | [lab-fleet](lab-fleet.md), [checker](checker.md), [fleet-runs](fleet-runs.md) | running real devices by the thousand, and judging them |
| | [light-devices](light-devices.md), [full-size-runs](full-size-runs.md) | the events at production size, and every large run with datagrams |
| | [the-storm-rig](the-storm-rig.md) | light devices that behave as real ones, and one mailbox's knee |
| | [the-link-benchmark](the-link-benchmark.md) | a phone behind real TCP, with realistic records and git |
| | [a-survey-of-the-commands](a-survey-of-the-commands.md) | each command timed at small and large sizes |
| | [where-the-storms-time-goes](where-the-storms-time-goes.md) | the whole event on 500 machines: phases, waits and the long tail |
| | [figures-before-0.8.0](figures-before-0.8.0.md) | bytes, one mailbox, a year with a lost device and the fleets, as last measured |
| | [the-crowds-figures](the-crowds-figures.md) | each target for a crowd, and the slow links, as last measured |
| | [the-storm-once-more](the-storm-once-more.md) | the storm on many machines, with the changes of 0.9.0 against an overload |
| | [the-last-runs-on-many-machines](the-last-runs-on-many-machines.md) | 20,000 devices and the storm, with real power cuts |
| | [storm-on-a-network](storm-on-a-network.md) | 600,000 devices, and 20,000 real ones, on many machines |
| | [which-forgeries-arrive](which-forgeries-arrive.md) | owing a log entry for each forgery that a device takes |
| | [final-seeds](final-seeds.md), [final-checks](final-checks.md) | the seeds, cases, power cuts and fuzzers of 0.6.0 |
| | [the-last-sweep](the-last-sweep.md) | the seeds, cases and restores of 0.8.0 |
| | [limits](limits.md) | each limit and each attacker, with the argument |
| | [promises](promises.md) | checking the manual's promises from outside |
| | [the-last-proof](the-last-proof.md) | browsers, gateways and a changing pool in one world, under faults |
| | [the-manuals-promises](the-manuals-promises.md) | where the manual of 0.6.0 contradicted itself |
| | [leads-not-followed](leads-not-followed.md) | what model testers saw or read, and nobody traced |
| | [changed-tests](changed-tests.md) | the second check of each test that was changed |
| Readings by models | [reading-version-2](reading-version-2.md) | the proofs, formats and cryptography of version 2 |
| | [review](review.md) † | the protocol code of version 1 |
| | [relay-second-reading](relay-second-reading.md) †, [servers-third-reading](servers-third-reading.md) † | the servers |
| Figures | [final-figures](final-figures.md) | the timings of 0.6.0 beside its peers |
| Earlier figures | [figures-of-0.5.0](figures-of-0.5.0.md) | the performance page before that |
| | [figures-on-real-links](figures-on-real-links.md) | slow links, loopback and a return, beside version 1 |
| | [cost-of-the-fixes](cost-of-the-fixes.md) | an edit, and the links, beside 49c67af |
| | [baseline](baseline.md) †, [device-speed](device-speed.md) †, [figures-on-a-quiet-machine](figures-on-a-quiet-machine.md) † | one vault on one machine |
| | [figures-of-version-1](figures-of-version-1.md) † | the whole performance page of version 1 |
| | [lab-full-size](lab-full-size.md) †, [many-machines](many-machines.md) † | 20,000 devices |
