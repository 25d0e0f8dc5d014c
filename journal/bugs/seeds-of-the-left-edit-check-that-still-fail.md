# Seeds of the check of left edits that failed, and have no script

State: open

**Found by** [the simulator's check of left edits](../checking-left-edits.md). None was tried on the real programs.

The first four failed at cc449c92, and the last at 87778f4f. They were not run again after the later fixes for [own slots](../own-slots.md) and [confirmed pages](../a-confirmed-page-stays.md), which may have ended some.
Run one with `keystead-lab sim --left-at-end --seed N --shrink`, or with `--left`. A seed gives the same story only while the generator is unchanged.

| Seed | Check | Story, and the cause as read |
|--:|---|---|
| 10236 | `left-lost`: lost with no warning | Backup of C. A removes B, leaves an edit, removes the stolen C, syncs and is lost. Recovery from that backup |
| 10017 | `left-doubted`: lost, with a warning | A device is put back to before a removal that only a lost device had |
| 10689 | `left-doubted` | C leaves an edit, removes all its peers and syncs. Its disk is then put back. With no peer, it has presumably emptied its slot |
| 10616 | `false-alarm` | `past-cut` after two crossing recoveries from one backup. By reading, the alarm is true and the model lacks its cause |
| 3153 | `hand-over` | Not traced. Seed 10369 fails the same check on 0.8.0 |

Seed 10138, with 64 kB of state, has [been mended](sites-that-a-sync-forgot.md).

**Next step.** Shrink each that still fails into a script in `lab/sim/known`, and trace it. No fix has been suggested.

**Test.** None.
