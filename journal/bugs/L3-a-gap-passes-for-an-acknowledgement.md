# Beside a lost attachment, "synced" was wrong both ways

State: fixed

**Found by** a model tester (a record under load): `refilled-peer-vouches-for-file-it-lacks` and `lost-attachment-keeps-peer-local-only`.

**How it showed.** A peer was restored, and refilled with an edit but not its file. The author read its statement and still said synced.
In the other case two devices lacked the same lost file, only one had erased, and the other counted an edit as local-only for a week.

**Cause.** A peer with a gap in its statement counts as having what this device has, if its letter asks for nothing held here. That word was not taken back by a letter that did ask, nor by a
statement whose gaps alone had changed. And it was heeded in three places, each under conditions of its own, which had grown by one with each earlier fix. One lacked the exception for another's edit.

**Fix.** The word is exact now: either of those takes it back, and that is saved at once. So the conditions could go. One rule is left: ahead of its gaps a peer has the attachments, and behind them
it has those held here if it is sated.

**What followed.** The conditions had hidden a third way to be wrong, which the simulator found (`--copies`, seed 13). A clone without the edit asked for nothing, under the counter of its original's statement.
The letter must now bring the very statement that is held: `TestACopysLetterSaysNothingOfAnotherStatementWithItsCounter`.

**Tests.** `TestAPeerThatHasLostAnAttachmentNoLongerVouchesForIt` and `TestALostAttachmentIsNotLocalOnlyBesideAPeerThatHasErasedItsEdit`. Both failed before.

**Cost.** One write to the disk when a peer with a gap stops being sated. Not measured.
