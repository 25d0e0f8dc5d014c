# A vault in which an earlier release erased too early can still lose an edit, or show an old password

State: open

**Found by** a model that [checked the changed tests](../changed-tests.md#agreement-exact-cuts-and-the-roll). Several bugs were closed when [erasing by agreement](../erasing-by-agreement.md) took their cause away, and their scripts became
plain scenarios. Eight of the nine still fail if their devices erase by the old rule and are upgraded only then. None was tried on the real programs.

**How it shows.** Before the upgrade, a device heard only a removed one for a week or more, and erased to a checkpoint that the removal invalidates. The removal arrives after the upgrade.

| Script in `lab/sim/known` | What happens | Seeds that fail, of 10 | First filed as |
|---|---|---|---|
| `upgraded-after-a-thiefs-purge` | An edit that the thief purged is lost, after six weeks | 10 | [S1](S1-after-erasing-too-early.md) |
| `upgraded-without-an-own-edit` | A device no longer shows an edit of its own | 6 | [L11](L11-weeks-beside-a-removed-device.md) |
| `upgraded-while-locked-beside-a-removed-device`, `upgraded-while-locked-beside-a-thiefs-purge` | The last password is held, and the one before it shown | 10 each | L11 |
| `upgraded-while-locked-after-pairing-again` | An edit stays local-only | 3 | L11 |
| `upgraded-seal-stays-local-only` | The same | 1 | [H3](H3-a-seal-stays-local-only-after-a-fork.md) |

Two more brought back a purged password, and [are fixed](L11-a-purged-value-returns-with-a-repair.md). Under a stored snapshot with ten old values, a replaced value can return in a conflict, which is [a limit](S1-a-locked-device-has-no-lines.md) unless it was the record's first.

**Cause.** Each file in the last column has its own. The code that repairs holes is frozen, and makes the same mistakes as before. In the first row no fix is possible: the edit and the attic that had it were gone before the upgrade.
In the others nothing new was tried.

**What to do.** After upgrading a vault from which a device was removed, sync all its devices. On `contested`, run `undo --paper`, and look at `held`.

**Tests.** Those scripts, each of which passes without the old erasing. All are expected to fail.
