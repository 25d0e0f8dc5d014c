# Erasing history without stranding anyone

**Decision.** Replaced by [exact-history.md](exact-history.md). What follows is how version 1 worked, and why.

**Problem.** Start-up, disk and a first sync must follow the vault's size, not its age. A device that was away for a
year, or restored from before the erasure, must still catch up and keep its edits, and nothing deleted may come back.
The options were weighed on paper; the figures for the chosen one are in docs/performance.md.

| Option | Why not |
|---|---|
| Erase bodies, keep headers | about 200 B an edit for ever, and a signature check each on a first sync |
| Erase only what every device has confirmed | one dead tablet stops it |
| List the bodies still in use, without re-encrypting | a body with one live field keeps its dead passwords too |
| **A signed snapshot that is only a way to store a set of revisions** | chosen |

A checkpoint changes no meaning: a device that has erased to it and one that has not show the same records and the same
head. So devices adopt it at their own pace, and two made in a partition are simply merged.

## The hard case

A laptop is restored to revision 50 and writes 51' to 55'. The others have erased up to its old 100. They cannot tell
51' from a replay of the real 51, and applying a replay would revive an old password.

| Option | Why not |
|---|---|
| A random run ID per process start | every CLI command is a run, and checkpoints must list them all |
| Keep 8 bytes per erased revision | 8 MB per million edits |
| A Merkle accumulator per chain | the proof needs the hashes that were erased |
| **Ignore all at or below the floor; the holder writes such edits again** | chosen |

Writes have content-derived IDs, so writing one twice is harmless. The laptop itself cannot tell whether its 49 and 50,
never acknowledged before the backup, got through and were later replaced. Those it writes as held edits: listed, never
applied. Its clock chooses only between "applied" and "held".

The simulator showed that numbers alone lose edits, so a checkpoint also names its newest revisions, and a branch among
those is [kept as it is](branches-under-checkpoints.md). The guess above is left for branches older than that.

**Known hole.** If such an old branch was acknowledged by a peer that is *also* behind the checkpoint, and its
edits are dated before the checkpoint, neither rescues them. They remain in the backup described below.

## Trust

An unlocked device merges the same history and compares before it erases. A device across a gap cannot, and a malicious
member can claim a gap with an empty snapshot. Demanding a second member's word would stall a two-device vault for
ever. So the device takes the checkpoint, and first leaves a backup that the paper key opens. We first kept only the
oldest backup of the last 30 days, so that a thief could not push it out by doing it twice. Review pointed out that this
one may be 29 days stale, so now one a day is kept.

A hard cap that erases despite an unconfirmed peer was dropped: a thief could reach it by flooding, and make his edits
permanent before his removal arrived. The cost is up to seven days of extra history while a device is away.
