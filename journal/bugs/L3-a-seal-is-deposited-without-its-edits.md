# A seal was deposited without its edits, and others then waited for them without end

State: fixed

**Found by** a model tester (the operator's tools), in `upgraded-password-is-not-deposited`, `join-hangs-on-absent-devices-seal` and `removed-devices-seal-keeps-sync-at-7`.

## The deposit
**How it showed.** A phone's first upgraded `sync` left only its seal's header in the mailbox. A password from version 1 took five syncs to cross, and was gone if the phone was lost after the first.

**Cause.** A deposit volunteered the chunks of edits and of checkpoints. A seal's went up only once a reader had asked for them.

**Fix.** Any holder deposits a seal's pack and snapshots behind the revisions, in every mailbox. Its signer deposits its attachments as an edit's. Chunks of a seal that the reader holds whole are left out.

**Tests.** `upgrade-deposit-has-the-seals-edits` and `TestOneSyncDepositsTheEditsOfASeal`.

**Cost.** A device that upgrades before it has seen a peer's seal uploads its old history once, up to the quota. Bytes not measured. What passes the quota still waits to be asked for.

The pack can also be lost with a device that dies in mid-upload, so the next two needed fixes of their own.

## `join` never returned
**Cause.** Joining waited for a seal as long as its signer was paired, although the sponsor lacked the pack too.

**Fix.** It waits only for chunks that the sponsor does not itself ask for; once the sponsor is gone, for those of any peer heard within the hour. Reads warn of the rest.

**Test.** `TestANewcomerWaitsOnlyForSealsThatItsSponsorHas`.

## `sync` exited 7 after the signer's removal
**Cause.** [The checkpoint that ends a wait for lost chunks](H-lost-attachment-of-a-seal.md) left packs out, because records wait for those. They do not once no peer may have them.

**Fix.** Such a pack calls for the checkpoint too. If it turns up after all, it merges as a missed seal.

**Test.** `TestALostPackCallsForACheckpoint`. **Cost.** One checkpoint.
