# Word of an old renewal gave a silent device three fresh days

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A laptop took new keys and was then off. A phone that read of it six days later raised no `stale`.

**Cause.** A peer's silence counted from when this device learned of its keys, if that was later than its echo.

**Fix.** It is then no shorter than the age of the peer's latest statement.

**Test.** The scenario `old-renewal-is-no-fresh-word`.

**Cost.** None.
