# A follow that was cut short had acknowledged edits that it then deleted

State: fixed

**Found by** a model tester: `cut-short-follow-makes-edits-synced`.

**How it showed.** `join --follow` was killed, or refused since the folder had made a move of its own. No other device had the new vault, but the inviting one called its edits synced and deleted `moved-from`.

**Cause.** Peers inferred "has joined" from a frontier. The store in `move-next` reached that before it was the folder's vault, and was then deleted.

**Fix.** The stored standing has `Provisional` beside `Joining` and `Restored`. `Standing.IsSound` is the one test of them, and a statement is marked unless it holds. The follower says that it is sound once its store is in place,
and waits for the sponsor to hear that. The sponsor refuses a folder of an unrelated vault before it pairs it, since it would otherwise wait for a word that never comes.

**The same mistake elsewhere.**

- Any newcomer vouched from the moment that it held its admission, although it could not yet be read, and `recover` throws such a store away.
- Agreement to a checkpoint never looked at the mark, so a restored or joining peer's word erased history. It now goes through `Vouches` too.

**What failed.** Marking every statement of a newcomer. Peers then treated each new device as a restored one, and in the simulator an edit among 32 devices cost 1,456 kB against a limit of 400.
The mark is now left out while the tips alone show that the device is joining.

**Not taken.** A new field in the statement: release 0.6.0 could not read it, and it already heeds this mark. Resuming a follow: one that is refused, or has no room, must still be thrown away.

**Tests.** `TestAFollowerAcknowledgesNothingUntilItsStoreIsTheFolders`, `TestAFolderOfAnUnrelatedVaultIsRefusedBeforeItIsPaired` and `TestOnlyASoundStoreAgreesToErasing`, which failed before.

**Cost.** One more connection before a follow ends; not measured. If the sponsor has gone by then, the follower waits 30 seconds. A sponsor of 0.6.0 still erases on such a word.
