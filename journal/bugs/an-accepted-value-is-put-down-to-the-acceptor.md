# An accepted value was put down to the device that accepted it

State: fixed

**Found by** a model tester, in Chromium.

**How it showed.** Both sides of the conflict, and the history, named the accepting device. The page said "Accepted.", though another value stayed in use.

**Cause.** An acceptance is the acceptor's write, and nothing recorded the author.

**Fix.** The edit carries a note, `o`, of the author: one for the edit, or one for each value if there are several authors. Values show as "tablet (via laptop)", also after a move. The log and `DeviceID` still give the signer, so a thief cannot hide edits that way. The page says when there is a conflict.

**What failed.** Reading the author from the held write was ruled out: a checkpoint forgets that once it is accepted.

**Test.** `TestAnAcceptedValueKeepsItsAuthor` and `TestWhatThePageSaysOfOtherDevices/removeWhileAnotherIsAway`.

**Cost.** A hidden note stays for each acceptance. Those of earlier releases have none, nor do those of values that were held in an old vault.
