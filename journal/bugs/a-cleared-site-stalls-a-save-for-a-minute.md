# A site that was cleared during a save stalled the vault for a minute, or left every later call in doubt

State: fixed

**Found by** a model that cleared the site from a second tab, with `Clear-Site-Data`, while the library saved in a worker of Chromium and of Firefox.

**How it shows.** In 3 of 7 clearings in Chromium and 4 of 5 in Firefox, the save hung, until the limit of a minute or until the run was ended. In the other 4 of Chromium it ended at once with `maybe-saved`, which is right.
But each later call then gave `maybe-saved` too, even a read, so an app that branches on the code would never say to pair again. Nothing was wrongly confirmed.

**Cause.** A transaction that begins just as the browser closes its connection gets no event at all. A trace showed that only the connection gets one, `close`, and nothing listened for that.
And a closed vault gave each caller the whole error that had closed it.

**Fix.** Each transaction also waits for its connection's `close`. If a save in doubt closes the vault, later calls are told only why it could not be read again.
Of 20 more clearings in each browser, the slowest was reported in 0.9 s, and the next read always gave `replaced`.

**Tests.** `TestAConnectionThatTheBrowserClosesEndsTheWait` and `TestMishapOnlyTheSaveThatAClearingCutsIsInDoubt` plant the events. Both failed before, in both browsers.
