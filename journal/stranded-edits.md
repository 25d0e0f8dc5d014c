# What a stranded edit counts for

**Decision.** It counts as it would in the history. This device's cuts name and prove it, and it is shown if every cut has it.
If it must be copied, the copy applies only if no removal can be on its way: the edit is this folder's own, or no other device is paired.

## The problem

[Salvage](salvage.md) kept three flags on each stranded edit: that a cut had it, that this device had shown it when removing its author, and that this store wrote it. Each mended one case, and a removal still held good edits beside a third device.

| Option | Verdict |
|---|---|
| Apply the copies of all that was shown | Built first. A removal has no say over a copy, so it applied a thief's edits |
| Hold those copies beside a third device | Built second. It held the owner's edits, although that device had the originals |
| Never copy another's edit, and go on showing it | Not built. No purge could erase it, and peers would show other records with no doubt |
| Name the edits in the cut | Taken. Cuts already intersect, so another's removal still holds a thief's edit. All three flags follow from the roster |

## What the first version missed

- The cut had the tips and not the links, so a peer with only some of the edits held them.
- It left out what stranded revisions follow, above all the edits under a base. A model tester saw a healthy peer go back to old passwords.
- A renewal copies the edits before it signs its cut. The tips are now remembered.

## What is left

If no device can fill the gap and a third is paired, another's stranded edits end as held copies. The salvaged device has the same bytes whether or not that third one has removed their author, so it holds them in both cases, and reads say so.
