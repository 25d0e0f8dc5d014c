# What a folder brings when it is paired again

**Decision.** It hands over every edit that the vault lacks, whoever wrote it. A revision that a paired device signed goes in unchanged
if the vault has its parents. Every other edit is written again by the newcomer as a copy with the same change IDs, applied or held.
No act or checkpoint of a removed device goes in. Held and unreadable values are reported on every read, and by locked devices.
[pairing.md](../docs/spec/pairing.md#handing-over) has the rules.

## The problem

Pairing again used to carry over only the revisions that the folder itself had written, and applied all of them. Both halves were wrong,
and scripts of ordinary commands showed it:

- An old phone changes a password, syncs it to the new phone and is wiped. The laptop removes the old phone and pairs the new one again.
  The password was gone from every device. So were a lost laptop's edits on a NAS, after a recovery from last week's backup.
- A thief changes a bank's address on a removed phone. The phone comes back and is paired again, and the address applied everywhere.

The simulator had no command for pairing again, so no number of seeds could have found either.

## Options

| Option | Why not, or why |
|---|---|
| Keep the store, and only give it a new identity | A revision cannot be stored without its ancestors, and those include the thief's removals, which always apply, and his checkpoints |
| Save the old store's current values as new edits | New IDs: a second store with the same edit, or the original arriving late, brings back a purged value. Without their parents the edits overwrite newer values |
| Copies under the same change IDs | Chosen. The merge already treats two carriers of a change as one, and snapshots already remember the IDs of dead copies |
| Copies only | A copy is signed by the newcomer, so a removal of its real author that the sponsor has not heard of can no longer hold it. Hence originals where possible |

The first two were rejected by reasoning and never built.

## What turned out to matter

- **The vault's graph is empty when the old store is set aside.** So all of it is noted at once, and judged after the first sync. That briefly
  doubles the store. Attachments go to the staged store in batches, and save their download.
- **A snapshot has no salts**, on purpose, so a value that survives only there cannot prove its ID. Giving it a new ID lets the original return
  after a purge. A stated ID lets a member claim another change's ID, and then the records depend on the order of arrival. So stated IDs are merged
  last and in a set order, and those in a revision that does not apply are replaced by a hash.
- **A snapshot forgets the steps between two values.** The vault's old value then showed as a conflict with the new one. A copy from a snapshot
  therefore names its known ancestors as parents. Past the ten old values that a snapshot kept of a field, the conflict remained, and the newer value was shown. That bound [has gone](old-values.md).
- **The old store's merged records are not enough.** A thief's edit there hides the synced value that it replaced. Bodies are handed over one by one,
  and snapshots are read without them.
- **The sponsor may be behind.** Another device may have purged the original and forgotten it. A copy names its original, in its header and in
  snapshots, and is left out wherever a checkpoint has seen that.
- **Renewing must not launder a removal.** The renewed identity is merely unknown to the vault, like an honest new phone. A renewal's admission has no
  pairing token, so the store's earlier identities can be followed back.
- **A store that still counts as paired may be about to be removed.** Its edits that cannot go in unchanged, because they descend from its own
  checkpoint or membership act, are held. That costs an honest owner one question, in a rare case.
- **Only a held copy is listed under its first author.** Otherwise a thief could sign edits that `undo --device` does not find.

One thing no rule can do: a folder that a thief pairs from the stolen phone looks exactly like a new phone that the owner paired just before wiping the
old one. Both are suspended, and both keep their own edits if the owner admits them. The sponsor is told that the folder has been in the vault before.

## Accepting

Accepting used to write the value over whatever was current. It now writes it with the held change as its only parent. A dead held write passes the blow
on to its own parents, so this replaces exactly what the author had seen. The accepted write would have the highest clock and be shown in the conflict,
so it takes its rival's clock and its own first time when the rival is later. Each write is a change of its own, because a change replaces all of its keys
in all of its parents. A property test compares handing over, held or not and from bodies or a snapshot, with syncing the same edits: 20,000 cases agree.

## Locked devices

A locked device sees which revisions do not apply, but not whether their values have since been accepted, discarded or replaced. A flag on the settling
edit would miss replacement and lifting, and is erased with the edit. So any unlocked device that holds nothing, and sees that a locked one would think
otherwise, signs a small act that says so. That is one act for each time that the list is emptied, not one for each value.

## The server list

A signed list could be replaced only by its publisher, unless the paper key itself had removed the device that set it. Removing the thief from a laptop first,
as the guide advises, thus made his list permanent. The publisher's check guards against a wrong file, not against the owner: it now asks, and is skipped
when the list's signer has been removed by another device.

## The rules in full

| The edit was written by | It is |
|---|---|
| another device that is still paired | applied |
| this folder's device, if that is unknown to the vault, and the device that paired it is still paired | applied |
| this folder's device, if that is still paired | applied, unless it follows a purge or a change of members or servers that the vault lacks too; then held |
| this folder's device, if it is suspended, or another device or the paper key removed it or the device that paired it | held |
| any other removed or suspended device | held |
| any device, if it is a purge that this folder has already erased | held; as a delete, if the folder cannot prove that it had the record. Accept that, and then empty the trash |

At a terminal, `invite` lists the held edits and asks whether to accept them. Say no if the device has been in other hands.
A folder that was still paired leaves its earlier identity paired, since it may be a copy of a machine in use. If it is not, remove that identity; `invite` gives the command.
Whatever else a removed device did, such as removing or pairing devices or changing the server list, is dropped.

`join` refuses if the folder had removed a device that is still paired, since a thief there would read the passwords that you have changed. Run `keystead devices remove ID --paper` on the inviting device first;
or, if that device is in your hands, `keystead join --drop-removals`. If another of your devices has removed the folder, `invite` only names those devices before it asks.

If `join` is cut short, `keystead sync` completes it while another device is online. Until then the folder's earlier store, `kept-*.db`, stands in:
reads show it with a warning, and `backup` and `recover` use it. Edits and a change of passphrase are refused. Once the folder has the vault, that store
becomes `kept-*.backup`, which only the paper key opens, with `recover --backup`. It is deleted 30 days after the `join`, or by `purge --now`.
On a disk with no room for that, `kept-*.db` stays until a start that finds room, within the same 30 days. No passphrase opens it meanwhile.
