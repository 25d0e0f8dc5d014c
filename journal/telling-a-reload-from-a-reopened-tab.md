# Telling a reload from a reopened tab

The page's token must outlast a reload, and not the closing of its tab. Browsers restore `sessionStorage` for both, so a model tester reopened a closed tab and read a password, in 3 runs of 3.

Only the last option was built. The others were ruled out by reasoning.

| Option | Verdict |
|---|---|
| The server ends a token after some seconds with no request | Sleep, a suspended process or a frozen tab would end it too |
| The tab says that it is going, and the server waits a while for its return | A wait that lets a busy machine reload also lets the tab be reopened |
| The type of the navigation | Depends on what each browser calls a restore |
| Compare when the new page began to load with when the old one went | Chosen |

In a reload the old page goes only after the new one has begun to load, however slowly. So the old page notes the time as it goes, and the new one drops the token if it began later than that.
Both times are taken during the reload, so earlier sleep does not count. A browser that crashed has noted nothing. There is a quarter second of slack, for coarsened clocks.
A copy of an open tab keeps its token, since each open tab holds a Web Lock.

The server does not learn of the closing. Whoever can read the token from the browser's profile is the owner's user, who can ask the unlocked daemon directly.
