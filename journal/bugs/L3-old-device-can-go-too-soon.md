# The owner was told too soon that the old device could go

State: fixed

Cases: `L3-join-succeeds-without-attachments` and `H4-invite-waits-for-removed-newcomer` (a model tester, core), `L3-moving-machine-drops-last-edits` (a model tester, leads).

**How it showed.** `join` said "this device holds the whole vault" with 326 of 382 pieces of an attachment missing, after the inviting device had been killed. `invite` said the same of a newcomer
with no room. The guide's move to a new machine removed the old one while its last edit lay unread in a mailbox. `invite` waited for ever for a newcomer that had been removed.

**Cause.** A newcomer stops waiting once it is idle, so that a lost attachment cannot hold it up, and both commands had one text for every ending. The guide's step had the old machine's `sync` but not the new one's.

**Fix.** `Join` fails with `ErrJoining` if it lacks chunks that it has room for and that the sponsor's statement shows; the device is paired, and a sync completes it. If the rest cannot come from the sponsor, or has no room,
pairing succeeds and both sides say what is lacking (`JoinProgress.Missing`, `Newcomer.Incomplete`). `Invitation.Wait` ends with an error once its newcomer is out.

`invite` also left before the attachments of a hand-over had come, and `join` then waited 30 s for it (a model tester, the core under load). It now stays for them, within those 30 s.

The guide now has both machines sync until each exits 0 with one head. `devices remove` says, in its question and afterwards, that local-only edits stay behind, and how to get them.

**What failed.** At first any missing chunk counted as the sponsor's if its statement had no gap. That failed the pairing of a folder which itself brought an edit without its attachment.

**Not done.** `devices remove` does not sync first. For a stolen device that would apply whatever the thief had left in the mailbox, and the remover cannot know of an edit that it has not read.

**Tests.** `TestJoinFailsIfTheSponsorLeavesBeforeItHasSentTheAttachments`, `TestBothSidesSayThatANewcomerHasNoRoomForTheAttachments`, `TestAFolderThatBringsAnEditWithoutItsAttachmentIsPairedAgain`, `TestAnInvitationStaysForTheAttachmentsThatAreHandedOver`, `TestAnInvitationEndsIfItsNewcomerIsRemoved`, and the transcript `moving.txt`.

**Cost.** `join` can now fail where it used to succeed. No format changed.
