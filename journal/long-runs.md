# The long runs on version 2

**Decision.** Version 2 does not pass 100,000 seeds. What fails is listed here with seeds that replay it, and in
[docs/security.md](../docs/security.md#known-faults). No check was loosened after these runs.

## The simulator

The runs were of e365083, on 35 machines of four cores. Replay a seed at that commit with `keystead-lab sim --seed N` and its column's flag; `--shrink` shortens it.
The second and third runs were stopped early. On the machines that had finished, 394 of 72,500 and 18 of 6,300 seeds failed. The table counts every failure seen.

| Check | Default, 101,500 seeds | `--checkpoint 2` | `--upgrades` |
|---|---|---|---|
| `converge` | 387: 100199, 100335 | 444: 103115, 103220 | 4: 336107 |
| `replay` | 22: 350122, 102616, 280308 | 42: 204611 | 4: 106227 |
| `synced` | 8: 230864, 471064, 231790 | 7: 333355 | |
| `size` | 7: 270253 | 4: 324461 | |
| `lost-edit` | 4: 320897, 322732, 410694, 510581 | 8: 234682 | 5: 216175, 246220 |
| `hand-over` | 4: 211215, 520113 | 3: 285560 | 3: 246068 |
| `false-alarm` | 4: 280099, 380012 | 9: 213251 | 2: 106117 |
| `purged` | 2: 211464, 410626 | 2: 343757 | |
| `fork` | 2: 481986, 192019 | 3: 275190 | |
| others | | 2 `warning`: 333494; 1 panic: 184575 | 1 `same-records`: 286147; 1 `exact`: 196067 |

What is known of them:

- The `converge` failures that were traced have a 64 kbit/s device and changes of membership ([jams](jams.md)).
- In `synced` 230864 and 471064 the history has an attachment and a purge of its record. A peer has stored the edit, so it seems to be the attachment that never arrived.
- `replay` 350122 shrinks to 19 lines: two devices renew, one of them on a slow link, and one erases its history alone.
- An earlier `hand-over` failure was judged just as the returning device finished joining, before its hand-over was due. That may be the check's fault.
- The panic is in the model, which builds a roster from the acts of a device that is still joining.
- The rest are not diagnosed, the lost edits among them.

**Wrong guess.** A few thousand seeds without a wrong value looked like the end of the tail. Each of the faults above comes once in 5,000 to 50,000 seeds.

## Fuzzing

48 targets ran for up to ten minutes each, at 7d4fb64. One failed, after 86 s: an envelope still opened with its version byte changed from 2 to 1, since that
byte was not authenticated and both versions are now read. It is part of the sender's context from version 2 on. That target was not given another ten minutes.

## The outside check

One of 20 runs of random faults on real processes failed: a restored device listed a removed device's old values as held for under ten seconds, and then applied them
again ([promises](promises.md)).
