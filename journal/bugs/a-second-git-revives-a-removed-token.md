# A git that got no password let a slower one bring back a removed token

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A clone had a token, which the owner then purged. Another git asked at that host, even for another user, and got nothing. The clone ended, and its token was saved again.

**Cause.** One flag for the whole address said that the next login would come from the prompt.

**Fix.** A login counts as typed only if it is for the user that git asked about, and no git has yet to hand it back. All three places that read the flag now ask `WasTyped`.

**Test.** `git_echo.txt`.

**Cost.** A git that was killed never hands its login back. So an owner who removes that token and types it again is refused once for each such git; the message names `set`.
