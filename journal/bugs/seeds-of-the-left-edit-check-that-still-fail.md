# Seeds of the check of left edits that still fail

State: open

**Found by** [the simulator's check of left edits](../checking-left-edits.md), at cc449c92. None was tried on the real programs.
These three failed again at 40addb00, after the fixes for [own slots](../own-slots.md) and [confirmed pages](../a-confirmed-page-stays.md). `keystead-lab sim --left-at-end --seed N --shrink` gives each one's script.

| Seed | Check | Story, and the cause as read | Script in `lab/sim/known` |
|--:|---|---|---|
| 10017 | `left-doubted`: lost, with a warning | B removes A, and is lost. C leaves an edit, and its folder is put back to before that removal. C pairs a new device, which removes C, and never gets the edit. Not traced | `restored-to-before-a-lost-devices-removal.txt`, 17 seeds of 20 |
| 10689 | `left-doubted-after-delivery` | A leaves an attachment, which B and C confirm. A and B are lost, and C's disk is put back. A confirmed page stays in the mailbox, but [its attachment does not](a-confirmed-edit-dies-with-its-holders.md) | `a-confirmed-attachment-dies-with-its-holders.txt`, 13 seeds of 20 |
| 10616 | `false-alarm` | `past-cut` after two crossing recoveries from one backup. By reading, the alarm is true and the model lacks its cause | None |

**Suggested fix,** not tried. For 10689, keep confirmed attachments for their week too, as the quota allows. For 10616, teach the model that cause.

**Seeds that pass now.** 10138, with 64 kB of state, has [been mended](sites-that-a-sync-forgot.md). Two more passed at 40addb00 with `--left` and with `--left-at-end`. Neither was traced, so its cause may only have shifted:

- 10236 failed `left-lost`, with no warning. Backup of C. A removes B, leaves an edit, removes the stolen C, syncs and is lost. That backup is recovered.
- 3153 failed `hand-over` at 87778f4f, as seed 10369 does on 0.8.0.

**A later run.** At `d0f3c830`, 13 of seeds 1 to 2,000 of `sim --left` fail. The lower seeds were used while fixing. None of the 13 has been traced.

| Check | Seeds |
|---|---|
| `left-lost`, with no doubt | 1218, 1697 |
| `left-missed`: a sync succeeds without the edit | 897, 1326, 1353, 1927 |
| `left-doubted` | 1130 |
| An attachment is missing after every peer had confirmed its edit | 447, 577, 1139, 1187 |
| `size`: a state of 53 kB | 388, 1901 |

**Since then.** [Confirmed attachments are kept](a-checkpoint-drops-a-confirmed-left-edit.md), and the scripts named above have moved to `lab/sim/scenarios`. Of those 13 seeds only 1901 still fails, by `size`.
