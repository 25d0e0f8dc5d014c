# A newcomer that had given up was paired

State: fixed

**Found by** a model tester, in Chromium.

**How it showed.** The joining device cancelled at the check code, and the owner then confirmed on the other. That waited for ever, and the vault had a member that nobody held. A join that was cancelled later was paired with no word.

**Cause.** The sponsor signed on a request of any age. The page's Cancel cut the call, so the outcome never reached it.

**Fix.** The sponsor signs only on a request from the last quarter second or after the confirmation, and refuses after 15 seconds with none. The page can stop waiting. On the joining page, Cancel stops the work and the call says how far it had come.

**Test.** `TestANewcomerThatHasGivenUpIsNotPaired`, `TestAJoinThatIsCancelledOnceAdmittedSaysThatItIsPaired` and `TestWhatThePageSaysOfOtherDevices/joinByATakenNameAndCancel`.

**Cost.** A pairing may take a quarter second longer. A newcomer that is cut off for those 15 seconds must be invited again. One that leaves while the welcome is on its way is still paired, which no exchange can prevent; both pages say to remove it.
