# Weeks beside a removed device lost an edit, called one synced, and brought back old values

State: fixed

**Found by** the simulator, in sweeps of fresh seeds. None was tried on the real programs.

**Cause.** In each, a device heard only a removed one for a week or more, and erased on the timeout to a checkpoint that the removal then spoilt. What went wrong in the repair differed,
and I did not trace the first two rows further.

| Scenario | Seed | How it showed | Of 20 seeds, failed at 22f47cc | under `old-erasing` | now |
|---|---|---|---|---|---|
| `own-edit-beside-removed-devices` | default 7100334 | A device no longer showed an edit of its own | 14 | 5 | 0 |
| `synced-beside-a-removed-copy` | `--turns` 7100585 | An edit was called synced that no peer held | 2 | 0 | 0 |
| `locked-beside-a-removed-device`, `locked-beside-a-thiefs-purge` | `--checkpoint 2` 12001362, `--thieves` 13003172 | After 37 days a locked device's last password was only on that checkpoint's word. It was held, and the one before it shown | 20 each | 20 each | 0 |
| `undo-brings-back-a-later-purge` | `--tangles` 13001605 | A purge could not name a change that was only in the attic, so `undo --paper` brought that back | 20 | 20 | 0 |
| `purged-value-after-a-recovery` | default 14000339 | A device had a value that a removed one had set and purged | 20 | 20 | 0 |
| `locked-after-pairing-again` | default 12000432 | A locked device went on showing an edit as local-only | 9 | 7 | 0 |

**Fix.** History is now [erased only by agreement](../erasing-by-agreement.md). The device waits for the remover, hears of the removal, and still has every edit.

**What is left.** The repair code is unchanged, as the fifth column shows. A vault in which an earlier release has already erased too early can still meet these. On `contested`, run `undo --paper` before you purge, and look at `held`.

**Tests.** Those scenarios, and the check `given-up` in every random script. The second also passes 100 seeds, of which 15 failed.
