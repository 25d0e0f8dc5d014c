# `run` swallowed a signal that came just before its program started

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** In 10 to 20 of 200 randomly timed tries, the program ran to its end after Control-C or SIGTERM.

**Cause.** The command had caught the signal, and did not look again before `exec`.

**Fix.** It stops catching signals, and then looks.

**Test.** `TestASignalThatWasCaughtIsNotLostWhenSignalsAreHandedBack` tests the new call, so it could not be run before. The tester's script failed before, and now loses none of 200. Longer runs lost [2 and 6 of 4,500](small-faults-with-no-test.md).

**Cost.** None.
