# Every device sweeps, and copies what it cannot open

**Decision.** Whoever stores a removal or a roll, or knows of a restore, reads the slots of all keys that are out, for a week.
What it cannot open it copies. What it has not had is a doubt, until a peer's word, the paper key or the owner ends that. Servers do not change.

## The problem

`sync` says that an edit is left until some date. In 0.8.0 that edit was dropped in silence if its author was lost and one more ordinary thing happened.
Model testers showed about twenty such stories on the real programs. Each earlier fix had mended one story. The causes were five:

| Cause | Example |
|---|---|
| Who reads | Only the signer of a removal read, once, and for each writer apart |
| Where | The reader opened fewer mailboxes than an author may count. See [one list of sites](one-list-of-sites.md) |
| With which key | The head, or the grant of the edit's key, was sealed only to devices that were gone |
| What is kept | Progress, grants and edits without a key were in memory, or were dropped |
| Bounds | Reaching one counted as having read all |

## Options

The figures in this table are from two trials by models before the work began, on an earlier generator of stories. They were not measured again.

| Option | Result | Verdict |
|---|---|---|
| Deposits that never change until all have acknowledged them | Not built. A server would have to know the members, and it ends only overwriting, the rarest cause | No |
| Every device keeps a reading for each past identity | Passed 4 of 20 real scripts | Too little |
| That, and a head sealed to the place's key | A removed device read a newcomer's password | No |
| One sweep, whose duty follows from the acts | Lost edits fell from 80 to 12 in 1,000 seeds. In most of the rest no device could open the head | Taken |
| That, and copies of what cannot be opened | 3 or 4 in 1,000 | Taken |
| That, with whole Keys acts in each deposit | The first save for an absent device grew from 38 to 65 kB with two devices, and from 130 to 187 with five | Only the paper key's share was taken |
| A sponsor hands on its opening key, or `recover` keeps the paper's | Not built. Whoever steals that device reads all later deposits | No |

## What was built

1. **One sweep** (`vault/servers/places_past.go`), begun anew by each removal. A slot is read as a mailbox first shows it. If it is written again before that is done, the sweep follows it.
2. **Every edit is stored at once,** with or without its key, and so is every grant. The names of finished pages are stored too.
3. **A share for each writer:** 4,096 revisions or 32 MiB. Writers that the roster lacks have one share between them, and all have eight. To reach one is the doubt `sealed`.
4. **A copy** of a slot that has parts and does not open (`places_sealed.go`). `recover` opens it while it has the paper key.
5. **A peer's word** (`places_word.go`). Letters name each writer that has been read, with its counter, and the set of removals for which a sweep has finished. A reader takes that once it holds the sender's frontier.
6. **The paper key's grant** goes beside a deposit's edits, as an unsigned Keys revision of 1.6 kB (`exchange/papergrant.go`).
7. **A discard is recorded** in a Settle act (`places_spurned.go`), so a thief gets no further hearing.
8. **An unfinished sweep is the doubt `unswept`.** `forks ack` with a doubt's reason gives it up, offline.

## Choices within that

| Question | Choice | Why |
|---|---|---|
| One word for a whole sweep, or one for each writer | Both | A newcomer that sweeps after the slots have expired finishes cleanly. Its word must not end another device's copy, which may be the last. So only "I have read this writer up to this counter" drops a copy |
| Keep a copy for 30 days after a peer's word | No | The reader holds that peer's history by then, so the bytes guard only against a lying member. They could keep a purged value where `purge --now` does not look |
| Does a peer's word let `sync` succeed | Yes, for the same set of removals | Otherwise a device behind a firewall fails for a week after each removal. A mere answer does not count, and no word counts for a restored device's own slots |
| Is a thief's edit under a useless key a doubt | Yes | It looks like an honest edit whose grant is lost. 0.8.0 dropped both, since only the paper key could end the doubt. Now the owner can |
| Is an unfinished sweep a doubt after new keys or a retirement | No, though `sync` fails | The machine or its heir has what those slots do |
| Is a backup short while a sweep is unfinished | Only once the slots have expired | A recovery from it reads the same mailboxes. The first version made `recover` followed by `backup` exit 7. An export does exit 7 |
| When is a discard recorded | If it takes a writer's last held value, after a finished sweep | What that writer leaves later was promised to nobody. A rule without the second condition could drop an honest edit unseen |
| A head names edits that no part has | No doubt, unless it calls itself complete | An upload that was cut short was not called left. The sweep tries every mailbox all the same |

## Wrong guesses

- **Every slot with parts has edits.** At home most have only word of a removal, and are not sealed to the paper key. Those raised a doubt that nothing ended. Such parts are now left out of a copy.
- **A head shows its writer's admission.** It does only until its readers have confirmed that. So after a recovery from a backup, the commonest lost phone is a writer of which nothing is known but a link key. Its edits are now held unsigned, since any lost device could have signed what it liked.
- **The history remembers a copy.** A sole device erases it at once. The recovery's own sweep then found the edit again, under a key that it lacked, and asked for the paper key without end. A sweep now passes on what it has taken.
- **A device that the paper key has admitted is sound.** After two recoveries from one backup it is the lost one. That was 5 of 1,000 seeds.
- **A word should stop at the counter that was read.** A lost phone that is still in use writes again. No older device reads that, so the next newcomer had `sealed`, and its first remedy did nothing, in 8 of 12 seeds. A finished sweep's word on a removed writer now covers all its counters. A suspended one's does not, since nothing may have told it.
- **An earlier key can stay for the week.** Not that of a backup's writer which stays paired: a thief of the new device could read its letters. An existing test caught that.

## What a tester broke

A model tester read the first version, and showed four faults of the sweep on the real programs.

| Story | Cause | Now | Scenario |
|---|---|---|---|
| After a recovery the new device has the last copy of a slot. A sleeping tablet returns, which never had the edit. That erased the copy | A slot does not show an unknown writer's counter, and any word on that writer was taken to cover it | Only a word on all counters does. The counter is worked out once the writer is known. A copy also stays if its writer turns out to be paired, until that has sent as much | `an-older-word-does-not-erase-a-copy` |
| The remover is offline, and then switched off for eight days. It "read" the expired slots, and its doubt ended | A sweep lasts a week of the store's age, and a device that is off hardly ages | A reading over a week after the removal ends no doubt. Nor does one that finds the lost device's slot expired, with a later counter than this device had. A device that swept too late gives no word for the whole sweep | `reading-expired-slots-ends-no-doubt` |
| The date is a month off at a renewal that follows a removal. The lost device's slot was never read, which 0.8.0 did read | The new sweep took the removal for old, by the time of day | It covers whatever the unfinished one did | `a-wrong-date-drops-no-lost-device-from-a-sweep` |
| A recovery keeps a sleeping tablet, whose head names edits of the lost laptop's that are in no slot. For an hour no `sync` read the laptop's slot | The sweep waited for the tablet to bring those, since they would apply | It waits only until the mailbox has been searched for them | `a-sleeper-does-not-hold-up-a-sweep` |

A device that never had all of the lost one's last statement cannot tell whose an expired slot is. If it reads within a week of the removal, it has no doubt.

## What it costs

In the simulator, with three mailboxes, a day after a removal. These are kB of all devices, as means of six seeds.

| | 2 devices, 0.8.0 | now | 5 devices, 0.8.0 | now |
|---|--:|--:|--:|--:|
| The removal itself, and ten minutes | 82 | 113 | 392 | 669 |
| Six idle hours | 45 | 47 | 195 | 202 |
| A save, all present | 13 | 14 | 54 | 56 |
| The first save for an absent device | 38 | **50** | 131 | 141 |
| Each further save | 26 | 27 | 84 | 87 |
| That device's wake | 28 | 31 | 39 | 43 |

The first save with two devices is a third dearer, where a fifth was the aim. The grant goes to each mailbox in two places. It was kept, since without it no backup from before the key opens the edit.
A vault that has never removed or renewed a device has no such grant, and no word.

A thief's edits are held by more devices than before, until the owner discards them. He can raise `sealed` or `no-key` once in each sweep, and make it fetch 64 MiB. Until he is removed, his word can make a newcomer drop its copies.

## What stays

- A recovery cannot read servers that the vault took up after its backup, unless a slot on the earlier ones names them.
- What a removed device leaves after the sweep is read at the next removal, or when its folder is paired again. It [no longer calls that left](bugs/an-edit-is-called-left-where-nobody-reads.md), unless it finds no sign of its removal.
- While no mailbox answers, a peer's `renew` makes a bystander's `sync` exit 7, with no doubt listed. `forks ack unswept` ends that, and the error does not say so.
- A new device that removes a lost one has `sealed` until an older device has synced, unless it had all of the lost one's last statement.
- After a recovery, an edit under a newer key, or for newer devices, needs the paper key a second time.
