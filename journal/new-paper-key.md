# A new paper key

**Problem.** A model that used Keystead as a newcomer could neither check nor replace the paper key. The only cure for one that had been seen was an export into a new vault. That lost
two open conflicts, leaves out earlier attachments and held values, and `join` on the other devices said only that a vault existed.

## A move, and no new rule

| Option | For | Against |
|---|---|---|
| An act that names another paper key | no pairing | who may sign it? If a device may, a thief takes the vault for good. If only the old key may, a lost one stays lost, and a seen one races its finder |
| **A new vault** | nothing that devices verify changes | every device pairs again |

## How the records get there

| Option | Why not |
|---|---|
| Export and import | the losses above |
| Copy the revisions or a snapshot | they name authors whom the new vault cannot check |
| Bare copies, as in a hand-over | every value would be an unproven change for good, in code that is frozen |
| **Write each change again**, with its record ID and time | chosen. It costs the log's single edits, so `undo` cannot reach behind a move |

Only the last was built. A property test compares all that the owner sees before and after, over random histories of three devices. It corrected three wrong guesses:

- A record with no path of its own takes one from its newest *held* write, even a discarded one. Held values were listed under `recovered`, or under another name.
- A record that only its reserves kept in the list vanished from it. It now gets a date, as after an edit.
- A held purge that named a reserve came to name the value which that had become, and accepting both then erased it.

Moving the stored folders of earlier releases found a fourth: salvaged old values were left out. A move now asks `History` what it lists, and keeps no list of kinds.

A new vault's values are all signed by the mover. With no more, `held accept --device laptop` would take a thief's held values for the laptop's own.
So each old device's values form an edit of their own, with a note that names it. The signer is still shown, and the log ignores the note, so it hides nothing from `undo`.

## What a follower brings

| Rule | Fault |
|---|---|
| Every value that the new vault lacks | what was purged or discarded there comes back with each device |
| Every edit beyond the mover's frontier | a follower that is behind cannot prove that frontier, and the mover may have had an edit without its key, or a thief's purge of it. A wrong guess loses the only copy |
| **Every change of which the new vault has no ticket** | 8 bytes a change, for good. A record that was purged *before* the move comes back as held, from a device that had not heard |

A ticket can arrive without its attachment, which a tester [turned into a loss](bugs/L14-a-second-follow-leaves-an-attachment-behind.md).

## One rename

The first plan set the old store aside and joined in its place, as pairing again does. That needs the old keys after a crash, and reads from two vaults meanwhile.
Instead the new vault is made whole in a folder of its own, by the ordinary `Create` or `Join`, and one rename puts it in place. The prices are room for both, and that a
`join` which is cut short leaves a paired name to remove.

The old vault must be told before that rename, since afterwards nothing here speaks for it. A kill in between leaves a vault that refuses saves and has nowhere to go.
The device then sees its own word, and says that the move was cut short.

The real command was killed after each call that flushes or changes a folder, 49 runs for a move and 59 for following, and was given a disk with 16 KiB more room each time. The folder always had one vault
or the other, whole. No power cut was tried. With 30,000 records, one move took 4.3 s on a busy machine.

## What a thief can do with the last edit

| He can | Effect | The owner |
|---|---|---|
| write it, from a paired device | saves stop, and reads warn with his device's name. He could as well purge | removes that device, and runs `paper-key stay` |
| point it at his own vault | none, unless the owner enters his code. Once he is removed, that takes `--follow` too | enters only his own codes |
| write it after his removal | none: it is held, and no `held accept` offers it | |
| take it back, or remove the mover first | the others go on saving where he reads | follows on each at once, with `--follow` |
| go on editing the old vault | a follower brings his values, held and under his name | discards them |

The word does not lapse when its author is removed: the owner may remove the mover for having left, and a thief could remove the mover to silence it. A visible record would have been simpler to undo,
but an export would carry it into other vaults.

## Asking for words back

At first `init` asked whenever it had a terminal. Five of our own tests then hung, as would any script that sets `KEYSTEAD_PASSPHRASE_FILE` and is started from one. It now asks only someone whom it has just prompted.
It asks once the vault exists, so that an interrupt does not void a key that is already on paper.

## What stays behind

What stays behind is the log of single edits, and all that `undo --paper` could bring back. The log lists the move as the records' creation, so do not undo that.
A purge that the moving device had not heard of must be repeated. If it was the follower that had not heard, the record comes back as held: discard it.

Each device keeps its old vault in `moved-from` inside its folder, which `--dir` opens for reading, until another device has all its edits. `passphrase change` and `purge --now` delete it sooner.

| If it is cut short, or the disk fills | Then |
|---|---|
| `paper-key replace` | the folder has one vault or the other, whole. If it printed a key, try that with `paper-key check`. If that fails, run `replace` again |
| `join` | the same. If `keystead status` still shows the old vault's devices, remove this one's name on the inviting device, and pair again |
