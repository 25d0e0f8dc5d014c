# Erasing waited without limit for what an absent peer had not sent

State: fixed

**Found by** a model tester (a record under load): `purge-by-absent-device-is-never-erased`. The tester's reading gave two more waits, and mine the rest.

**How it showed.** A phone purged a record, synced once and stayed off. On day 45 no other device had erased it.

**Cause.** The deposit had the checkpoint's header, and its snapshot went only when asked for. The others took the checkpoint to be on its way for ever.

**Fix.** The snapshot now goes with the checkpoint, so devices that stay locked erase too. I went through every test over a device's peers, and gave these waits an end:

| What waited | For | Ends |
|---|---|---|
| another device's checkpoint for a purge | the snapshot, or later revisions of the purge's author | when that device has been silent for ten minutes |
| erasing after the week, giving up holes or lost attachments, any checkpoint by size | an act that a peer's statement showed | when it has been silent for seven days |
| a checkpoint by size, or for a lost attachment | a peer's revisions, or its turn as the last writer | the same |
| erasing what version 1 had purged | a peer's revisions, or the history under its removal of another | the same |
| any checkpoint | the key of an edit, which only absent or locked devices have | after seven days, when checkpoints leave that edit out |

Doing without the act is as safe as the week itself: a server that withholds an act could as well have withheld the statement. What turns up later is still fetched and merged.

**Wrong guess.** The ten minutes alone passed the case, whose `sync` reads the records, and failed in the simulator: only merged records show a purge. Upkeep now merges them if a checkpoint has stalled.

**A regression.** The wait for the history under a peer's removal ended without asking whether this device was in touch. After a week off, every peer looks absent, so it could hold version 1's suspect values for good
before it had read its mailboxes. A model tester suspected it from a reading. `TestADeviceThatWakesLooksBeforeItGivesUpOnARemover` showed it in `suspicionMayLift`; it was not tried on the real programs.

**Tests.** `TestWhatAnAbsentPeerHasNotSentPutsOffNoErasing`, and the scenarios `purge-of-a-device-that-leaves`, `snapshot-goes-with-its-checkpoint` and `key-of-an-absent-device`. Each failed before. The third and fourth rows got theirs later: `TestACheckpointBySizeWaitsAWeekForAnAbsentPeer` and `TestErasingWhatVersion1HadPurgedWaitsAWeekForAnAbsentPeer`, which fail with the limits taken out.
[Two waits remain](S3-erasing-waits-for-a-peer-or-a-key.md).

**Cost.** A snapshot's new pieces are deposited also for a peer that never comes for them, until it has been silent for two weeks. If a snapshot is over the quota and its author slow to return, another device writes a second checkpoint. Not measured.
