# Silence means no

**The problem.** Several open bugs had one argument for staying open: the owner's act and a thief's leave the same bytes, so no check can tell them apart. An earlier study by a model pointed out that this proves less than it seems. A device that cannot tell can still refuse, or ask. In each of those bugs it went on, and took a pipe, a timer or `--yes` for the owner's word.

**The rule.** Where only the owner can tell his device, backup or extension from a thief's, he names what he trusts. Nothing answers for him.

| Question | Who used to answer | Now |
|---|---|---|
| [Whose backup is this?](bugs/a-recovery-with-no-signer-takes-any-backup.md) | a pipe or `--yes` | `--signer`, `--any-signer`, or a person |
| [Is this device, which the backup lists, still yours?](bugs/an-old-backup-pairs-a-stolen-device-again.md) | `--keep-others` | `--keep` for each, or a person |
| [Is this device, which the removed one paired, yours?](bugs/a-thiefs-machine-outlives-his-removal.md) | `--yes` | `devices approve` or `devices remove` for each |
| [Was this pairing or removal you?](bugs/a-timer-answered-was-this-you.md) | any command that printed it | `forks ack ID`, or a deed that answers it |
| [Are the removed device's last edits yours?](bugs/a-removal-hid-what-the-thief-had-changed.md) | nobody was asked | they are shown, with an offer to undo them |
| [Is this extension new enough?](bugs/browser-temporary-extension-is-not-checked.md) | an unreadable version | an approval as such |
| [May this part of an address be shown?](bugs/a-short-token-in-a-path-is-shown.md) | a guess at tokens | `--reveal` |

## The doubt about a paired machine

| Option | Result |
|---|---|
| Work it out from the signed removals, on every device | It would outlive a restore. But every removal of an earlier release would raise it after an upgrade, and each device would ask about the same machine. Not built |
| Sign the answer as an approval | An approval has other effects, as on which keeps a device refuses. Not built |
| Store on the remover whom it removed, and whom the owner has kept since | Chosen. Descent is worked out from the roster, so a machine cannot shed the doubt by new keys or by pairing another. A restore to before the removal erases it, and nothing that destroys data rests on it |

It fails no `sync`, export or backup, since those lack nothing. Otherwise a timer's backups would stop replacing their file after the first device of a vault is retired.

## Where a notice is printed

To ask at the end of each command at a terminal was turned down: it would stop a command that had worked, and a reflex would answer it. A stored "shown once" for pipes would have let a timer use up the only showing that a script's reader gets. So every command repeats it, except that `get`, `show`, `totp`, `run` and `git-credential` keep a piped stderr for warnings about the value.

## The cost

Scripts that recover from a backup need one or two more flags: about 45 calls in the project's own tests. Each pairing costs one `forks ack` on every device but the two that took part.
