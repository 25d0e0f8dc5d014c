# A restore, a purge of the history and a move drop an old value

State: fixed

**Found by** `lab/edits`, twice in 349,000 scripts.

**How it showed.** A device restores an old password, purges the history before the others have confirmed that, and then follows a move that saw neither. In one script the purged value, accepted again, was missing from the history. In the other the restored one was current and not also listed as held.

**Cause.** Not traced to a line. Both scripts need two writes of one value, and a move knows values by what they are.

**Options.**

| The purge also waits for | Ends, of 14 open samples | Price |
|---|--:|---|
| Every save of this device | 4 | Changing a leaked password and purging the old one, which is the command's main use, would fail while any device is away |
| **A save that puts back a value which the record has had** | these 2 | That alone waits |

This is a refusal of the crossing, and not a better merge. A device that has forgotten the first write, by an earlier purge, does not wait.

**Test.** Both scripts are in `lab/edits/testdata/mended.txt`, and failed before.
