# The long runs on version 2

**Decision.** Version 2 does not yet pass 100,000 seeds. What fails is listed here with seeds that replay it, and in
[the known issues](../docs/known-issues.md). Each change to a check had a [second reading](changed-tests.md).

## Where it stands

These runs were of 05a19c3, on one machine. Replay a seed at that commit with `keystead-lab sim --seed N` and its row's flag; `--shrink` shortens it.

| Scripts | Seeds | Failed |
|---|---|---|
| default | 39,000 | `converge` 1022223, `converge` 1036894, `false-alarm` 1061005, `converge` 1066158 |
| `--checkpoint 2` | 24,000 | `converge` 1014988 |
| `--upgrades` | 2,000 | none |
| `--phones` | 1,000 | none |
| `--tangles` | 1,000 | none |
| `--copies` | 500 | none |
| `--traitor statements,checkpoints` | 500 | none |

None of these is diagnosed. Other runs have found faults that are still open:

- Late or stalled agreement: see [jams](jams.md#what-is-left). On relays that are seconds late, a transfer can also stay away from one that has become prompt again.
  The first script below failed 5 of 300 seeds at 3be9efc.
- Upgraded vaults: see [the migration](version-1-migration.md#known-faults).
- A false `disputed`. A's checkpoint says that it did without B's, which is true. A device recovered from B's backup has B's edit but has never held that
  checkpoint, so it sees no reason for the mismatch. Taking the author's word would let any thief avoid the alarm, so we left it. The second script failed 15 of 20 seeds at e4ac2d4.

```
setup relays=2 mailboxes=1 checkpoint=2
vault A B C
lie relays,m1 slow
repeat 8 stop all ; wait 25h ; start C ; wait 2s
start all
edits A 2 30k
wait 6s
settle r1
```

```
setup relays=0 mailboxes=2 checkpoint=2
vault A B C
try cut B,C servers
try remove A B
try wait 1m
try lan B 1
try pair B P
try set B bank late
try backup B
try repeat 8 stop all ; wait 25h ; start B,P ; wait 2s
try lock C
try start C
try lan C 1
try wait 3s
try start A
try mend C servers
try wait 3s
try recover P keep
try lock P
try wait 30s
try rescue B R1001 keep
try wait 3s
```

## The first long run

At e365083, 440 of 101,500 default seeds failed, 394 of 72,500 with `--checkpoint 2`, and 18 of 6,300 with `--upgrades`.

| Check | Of the 440 | Causes |
|---|---|---|
| `converge` | 387 | mostly acts sent again over a slow link: [jams](jams.md) |
| `replay`, `purged`, `false-alarm` | 28 | [late history](late-history.md) |
| `synced`, `lost-edit`, `hand-over` | 16 | [the last losses](last-losses.md) |
| `size` | 7 | Each read of a mailbox pinned the peers' receipts that it had committed to. If none was ever answered, they piled up. |
| `fork` | 2 | A removal travels ahead of its target's admission, so a reader with every removal still could not fill in a statement's rows. |

While the fixes landed, 58,500 more seeds ran on whichever commit was the latest, and 14 failed. Four of those were faults of a check or the model.
One showed that pulls to a peer that had gone could hold up every attachment.

## Wrong guesses

- A few thousand seeds without a wrong value looked like the end of the tail. Most faults then came once in 5,000 to 50,000 seeds.
- We expected the rule for giving up holes to be behind most `replay` failures. The main cause was a checkpoint written before a late keep.
- We took the `fork` failures for a check that asked too much, and had begun to loosen it. With the looser check they still failed, which led to the fault in the product.
- We looked for a way to make the simulator quicker. Its profile is flat: checking signatures, the largest part, is a fifth.

## Fuzzing

48 targets ran for up to ten minutes each, at 7d4fb64. One failed, after 86 s: an envelope still opened with its version byte changed from 2 to 1, since that
byte was not authenticated and both versions are now read. It is part of the sender's context from version 2 on.

That target and the 11 whose decoders have changed since ran for ten minutes each at 05a19c3, on one core of a busy machine, and none failed. Those that feed letters to
a whole device managed only 40,000 to 64,000 inputs each.
