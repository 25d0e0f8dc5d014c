# Silence means no

**The problem.** Several open bugs had one argument for staying open: the owner's act and a thief's leave the same bytes, so no check can tell them apart. An earlier study by a model pointed out that this proves less than it seems. A device that cannot tell can still refuse, or ask. In each of those bugs it went on, and took a pipe, a timer or `--yes` for the owner's word.

**The rule.** Where only the owner can tell his device, backup or extension from a thief's, he names what he trusts. Nothing answers for him.

| Question | Who used to answer | Now |
|---|---|---|
| [Whose backup is this?](bugs/a-recovery-with-no-signer-takes-any-backup.md) | a pipe or `--yes` | `--signer`, `--any-signer`, or a person |
| [Is this device, which the backup lists, still yours?](bugs/an-old-backup-pairs-a-stolen-device-again.md) | `--keep-others` | `--keep` for each, or a person |

**The cost.** Scripts that recover from a backup need one or two more flags. In the project's own tests that was about 45 calls.
