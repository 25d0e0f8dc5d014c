# The limits that no design removes, and what each attacker keeps

[Security](../docs/security.md) groups these by kind for a reader who is deciding whether to trust Keystead. This entry has each one exactly, with its argument.

A fault counts as a limit only if the device holds the same bytes in the harmless case and the harmful one, or if the only other rule loses more. Anything else is a [bug](../docs/known-issues.md).
Several faults were [filed as limits by mistake](bugs/C3-faults-that-were-filed-as-limits.md), so each row gives the reason, which a reader can check.

## The limits

| Limit | Reason |
|---|---|
| Data that a link cannot carry in 30 s takes longer. | The link's rate bounds it. |
| A mailbox that only stays silent is not convicted. Nor is one that shows an old view, if nothing proves that it was asked after the deposit came. | Only a signed answer proves a lie. Silence looks like a lost packet, and such a view like an earlier answer. |
| A mailbox that expires a deposit early is not convicted, and counts as unread. | [An honest one with a wrong clock](bugs/a-false-expiry-is-not-convicted.md) gives the same answer. |
| A removed device under new keys can fail a newcomer's `sync` for one week in five. | [Its deposit](bugs/a-thief-poses-as-a-stranger.md) looks like a paired stranger's. |
| A stolen locked device's false keep gets in through a restored or new device. Every read then exits 7. | [That device cannot know](bugs/a-late-edit-can-still-apply.md) that it never agreed. |
| `add --generate` does not notice input that comes after a second. | [Such a pipe](bugs/add-generate-misses-late-input.md) looks like one that stays silent. |
| A mailbox that is run twice under one key, or resumed from a snapshot of its memory, is convicted. | It signs the same bytes as a liar. |
| `sync` can exit 0 without an edit that its author left in too few mailboxes, and said so, or that a mailbox hides or has lost unnoticed. It also does without a peer that is `stale`, and names it. | It looks as if the edit were still on its author's disk. [The rule](what-sync-claims.md) covers the rest. |
| A whole disk that is rolled back is noticed only from a peer or a mailbox. So it shows an old password with no alarm while it reaches neither, or if the edit went by relay and both devices were killed within two seconds, until its author is back. | Nothing on the device is newer than the rest. A peer has such an edit before any mailbox can have stored a sign of it, and the kill can fall between. |
| If a disk that was rolled back takes new keys before it has synced, by `renew` or `recover --keep-others`, the edits that it has forgotten are held. A device that it had paired since must be approved or paired again, and a server list that it had set must be set again. | They look like what a thief has signed with a copy of the old keys. |
| A disk that is rolled back to before a change of the server list must meet a peer directly or by bundle, if no server that it has ever known is still in use. Its `sync` exits 7, and its peers turn `stale`. A [publisher's editions](../docs/operate/server-lists.md) avoid that. | It knows nobody else to ask. |
| Until [both have been used](a-stored-standing-for-copies.md), a folder and a copy of it are one device, so an edit that either has acknowledged is synced. `renew` on a copy ends the alarms about it; it needs the passphrase, and is announced as a pairing. | They have the same keys. Look at pairings that you did not make. |
| An edit that was synced is held, not applied, if its device's remover had not received it. So are those that a `renew` did not fetch first, and some over 1,024 revisions below a cut whose tip no device has. Reads warn, `status --check` fails, and `held accept --device` applies them. | Nothing orders the edit and the removal. A thief's later edit gives the same bytes, so any rule that applies one applies the other. |
| If a device that ran `recover --keep-others` was paired by one whose remover had not seen that pairing, its edits from before the recovery are held. | The paper key vouches for the new keys. To vouch for the earlier ones would keep in every device that they had paired. |
| After two uses of the paper key that have not seen each other, only the devices on both lists are paired, until it is used once more. An alarm says so. | Nothing orders two things that never met, and either machine may have been stolen since. |
| A device that is paired or renewed while the paper key is used elsewhere needs `devices approve`. A thief's victim comes back only if you name it with `--keep`. | Only the owner can tell his device from a thief's. |
| `undo --since` misses an edit made under a slow clock, if the device neither saw that clock step back nor measured it. | It stores the same bytes as for an edit that was made at that time. |
| A stolen device that you leave on the paper key's list, as from an old backup, is paired until its removal arrives or is made again. If the list leaves out its remover, or that is gone, the thief's later edits that the signer had stay applied until `undo`. | The signer is a device that has not heard of the removal. |
| `recover --keep-others` on a device that has not heard of its removal is undone by that removal. Its alarm says to recover once more. | Without trusting a clock, it looks like a device that was recovered and then stolen. |
| If the device that signs your backups descends from a stolen one, as all do from the first, the thief can write a backup whose line of names is that of yours. `recover --signer ID` refuses it, if you noted the ID that `backup` prints. | He can pair a device of any name, and leave out what he likes. Only IDs differ. |
| A new device may store edits before it has their key. Meanwhile reads warn, `status --check` fails, and checkpoints wait. If every device that had the key is gone, only `keystead recover --keep-others` ends that. | A locked device that could pass the key on could also read the vault. |
| A newcomer, or a disk that is put back to before the others erased their history, takes their snapshot on its author's word. It keeps what it had, and falls back to that if the author turns out to have been removed. | The edits are gone, as a purge demands, and a value that a false snapshot leaves out looks like a purged one. |
| A purge is not erased while a paired device is away, or a removal is unconfirmed. Its values stay on disk, hidden and encrypted, and history and old attachments grow, until you sync or remove that device, or confirm. `status` names the command. | A silent device may have signed a removal that has yet to arrive, and a removal of it may be a thief's. To erase is to guess that neither is so. |
| Nor is a value erased from a snapshot whose key no present device has. It says that something cannot be read, until a device with the key is unlocked or you run `recover --keep-others`. | That snapshot may be the only copy of edits that apply. Whoever cannot open it can neither take a purged value out of it nor tell that it has none. |
| If a thief has written an edit that no device can open, it stays on disk, and may hold any value that he knew. Reads warn, until `recover --keep-others`. | Only the paper key tells his rubbish from a lost device's last password. That his later, readable edits stay too is a [fault](../docs/known-issues.md). |
| The paper key opens what `purge --now` has ended, in a backup from before it, and on a device that is recovered from one. Change a password that must be dead. | Nothing reaches a file that was written earlier, and the paper key is there to open it. |
| A thief who comes with an empty folder is a new device, which his removal does not reach. | You said yes at `invite`. Only the newcomer tells what its folder was. |
| Until it is upgraded, a device on an earlier release can give a thief what it already has and what is saved on it, and two such devices can lose a restore to a purge. The `undo` of 0.4.0 can make a held password the current one everywhere. | The fault is in a program that is already out. Its `undo` looks like any other edit, and to refuse its edits would lose the owner's. |
| If an earlier release heard only a removed device for 37 days, an edit of that time may be held, with the older value shown and a warning. If that device purged it, it is lost, or an older value returns as a conflict. | That release deleted the edit and its attic. What is left is the removed device's word, and a forged value looks the same. |
| If 0.4.0 began to pair a folder again, a purge that only this folder had, and had erased, comes as a held delete; or not at all, if that release has also deleted the earlier store. Accepting it leaves the record in the trash, so purge it again. | That release did not note what the folder's snapshots had seen. A purged record then looks like one whose edits were lost, and a purge on that guess could destroy the only copy. |
| A thief's late edit stays applied until `undo`, if every paired device had agreed to a checkpoint with it before his removal came to light. That takes a remover which had forgotten its removal, as a restored disk has, or which had itself been put out. | The edits under that checkpoint are gone everywhere. To hold his would hold yours with it. Every read exits 7 until you have looked. |
| A checkpoint of 0.4.0 may end inside a large edit. Reads warn of that only once a peer that has the rest has been heard. | That release did not mark the part, and erased it. What is left has the same form as a smaller, whole edit. |
| Except on Linux with a file system that has unnamed files, a killed `export` [leaves plain text](../docs/use/import-export.md#export) in a `keystead-*.partial` file. | There a file needs a name before it is written. Under its final name, half an export could pass for a whole one. |
| In a vault from version 1, an edit that survives only in a removed device's old checkpoint is [held](../docs/use/upgrading.md). | Version 1 erased its signature, so nothing tells it from a forgery. |

## The attackers

Each row is one attacker, acting alone. A vault's **address** is its name on a server. It changes at each removal, but the first stays in use
for devices that have been away ([places](../docs/spec/sync.md#places)).

| Attacker | Can | Cannot |
|---|---|---|
| Relay | See addresses, sizes, timing, and which connections share a vault. Delay or drop messages without leaving proof. Keep a device busy with replays. | Read, change or invent anything, or make an edit look synced. |
| Mailbox | The same, and count a vault's devices. Claim that a deposit expired, or withhold its parts, without leaving proof. | Hide a deposit from a later reader for long, if any honest path joins the two, without signing its own conviction. |
| [Push service](../docs/operate/push.md) | See when a phone is woken, and from which address. Drop, delay or repeat pushes. | Read or change one, tell its size, or make an edit look synced. |
| A copy of a folder whose link key a [keystore](../docs/develop/apps.md#keys) wraps | Guess the passphrase offline. See device names, the server list, push endpoints and who edited when. Watch and jam the vault's addresses. | Speak for the device, or acknowledge an edit. |
| All of a vault's servers together | Keep devices apart until they meet directly, by bundle, or on one of the further servers that they try when the usual ones fail. | Stop the `stale` warning, or roll a device back. |
| A stolen locked device, until it is removed | Guess the passphrase offline, at the cost of Argon2id. Open recorded envelopes for its earlier keys, until every peer has heard of the new ones. See device names, the server list, push endpoints and who edited when. Watch and jam the vault's addresses. Sign a backup, and replace one that it can write to. Acknowledge edits that it then destroys. With a copy of a device that is still in use, make that one seem current with a peer. Make held edits apply, by signing a [keep](../docs/spec/membership.md), if some device cannot tell that it is false. Every device announces that, and after a plain removal doubts every value. Fill a mailbox's slots, so that an honest one makes room and draws `server-reset`. Have your other devices post rationed pushes to a public https address of its choice. Leave about 512 KiB of junk in the history through each other device; two stolen devices that pass on each other's can leave more. | Read a record, write one, pair or remove a device, raise an alarm about another device, or move the vault off a mailbox. |
| A stolen unlocked device, until it is removed | All that the owner can: read, change and purge records, and pair and remove devices. Hide records behind a false checkpoint, as a purge would; unlocked devices that hold the history raise an alarm, unless it claims to have edits that they lack: withheld ones, given-up ones, or ones from version 1. Write under a key that nobody can open, which holds up checkpoints, and so the erasing of purged values, for a week or until it is removed; what it writes after that stays on disk until `recover --keep-others`. Stop the records' logical clock, so that history is ordered by time alone. Use up the 3,500 devices that a vault can ever have, so that the owner must move to a new one. Say that the owner has moved, which stops saves until `paper-key stay`. | Remove the paper key, destroy what it purges on another device before 30 days are up, make another device seem to have signed anything, change the membership or the server list unannounced, or keep the owner from changing that list. |
| A removed device | Wake a phone, until that gets a new endpoint. Read what it had, and what a device writes before hearing of the removal. Watch and jam the vault's first address, and so delay a device that has not heard of the removal, or fail a `sync` that no device answers. Pose there as a device that yours has yet to meet, so that `sync` exits 7 for one week in five. Replace a backup file that it can write to, by an older one or by one of its own; `recover` says who signed it and when, through which devices that one was paired, and which it shows as removed; or that nobody signed it. Have an edit applied that reached its remover before the removal was signed. Stay in through a machine that it paired before its removal, until that is removed too; `devices remove` names those that it knows of. Know the current address, if another removal crossed its own, until an unlocked device has both. Reach a device that has not yet heard of the removal, and through it remove the others, until you list them in `devices remove --paper`. Be believed by such a device until it hears, and with a program of his own hand it a false snapshot, for which it erases nothing. | Otherwise read later edits, or have its own applied on a device that has heard of the removal, whatever it renews, pairs or removes, and even when it is paired again. The [known faults](../docs/known-issues.md) have the exceptions. |
| Someone with a device's [tickets](../docs/spec/datagrams.md), or a server's `tickets.key` | On the path, read that device's datagrams, or those of all the server's devices, and pose as the server in all but receipts: see which box an address uses, and withhold or delay. Take a device's lease. With the server's file, also open datagrams that were recorded in the last 30 days; the envelopes inside stay sealed. | Do more to a vault than a relay can, sign a receipt, or have an honest mailbox blamed. Use a ticket more than 30 days after its handshake. |
| Someone who forges source addresses | Have a server send a third party three times what he sends, within that address's rate. Crowd out datagrams with a flood from many addresses. After a server's crash, have one recorded request served again, and see its reply's size. | Use up another address's allowances, or end its lease. |
| Someone on the local network | Replay a recorded announcement, to learn whether that vault's device is present. | Open a link, or tell whose vault it is. |
| Someone who sees a pairing code | Ask to be paired first. Learn up to four of the vault's servers, with their tokens. With `invite --yes`, succeed. | Match the check words, or lead the newcomer into another vault. |
| Someone with the paper key and a copy or backup | Everything, in that vault. Unnoticed, he can read the edits that any device leaves in a mailbox. With a backup he can also open and forge its writer's letters, until that has new keys. | Read or enter the vault to which [`paper-key replace`](../docs/use/emergencies.md#the-paper-key) moves. What he writes in the old one afterwards can only come there as held. |

A thief and the owner hold the same kind of keys, so no rule can tell them apart. A removal therefore shows as pending, by name, until every device has
heard of it. If a thief wins, `keystead recover` takes the vault back from any surviving copy. Change the passwords
that a stolen device held.

## How each promise is kept and tested

| Promise | How it is kept | How it is tested |
|---|---|---|
| An edit is synced only once another paired device has verified it and stored it durably; until then it is local-only and survives a crash. | A save returns after fsync. A device signs for a revision only in the transaction that stores it. "Synced" is recomputed, by hash, from paired peers' latest statements. | The [simulator](../docs/develop/simulator.md) drops unsynced writes at random points. The [lab](../docs/develop/lab.md) kills devices and [cuts their power](../docs/develop/lab.md#power-cuts), and its [checker](../docs/develop/checker.md) reopens their stores. |
| No device accepts a revision or membership change that a currently paired device did not sign. Forgeries are rejected and logged. | Envelopes prove their sender, who must be paired. Each revision needs its author's signature, and the sender's too if the author is no longer paired. | Lying servers forge and alter traffic, and removed devices keep writing. Every decoder is fuzzed. Planted bugs show that the checks can fail. |
| A device's history never moves backward. | Revisions are only added, and erased only under a checkpoint that covers them. Old statements are ignored. A restored disk is exposed by a second copy of the head outside the folder, and by peers and mailboxes that have seen later statements. | Each state of every device's history is compared with the one before. |
| Two devices shown diverging histories flag a fork on their first exchange. | The statement in every message is compared by hash before anything is merged, and the reply carries the finding. | Scenarios for each kind of fork, over each kind of path. |
| Devices that can reach each other converge within 30 seconds. | Edits go by several paths at once. What a peer lacks comes from its statement, and one that lags is asked again at least every 26 s. | A maximum, not a percentile, in the simulator and the lab. On slow links the simulator [allows more](../docs/develop/simulator.md#what-the-checks-leave-out). |

Rejections are logged once for each path and reason, and then as a count every ten seconds. From a mailbox's second `server-reset`, the device that saw it uses another beside it for a week.
After `server-fault` all devices leave the mailbox, unless a peer may still need it or no other is left.
