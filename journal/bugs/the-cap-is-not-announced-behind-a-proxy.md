# A server behind a reverse proxy never announced its monthly cap

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** From 85% of the cap, devices that came by WebSocket heard nothing, so they took no stand-in before the server refused them at 95%. Those that came by TCP were told.

**Cause.** To keep tickets from such connections, the server did not note their TLS state. It also needs that to know whether a client can read the Welcome's flags.

**Fix.** A field of its own keeps the ticket back. Those connections now get both flags.

**Test.** `TestTheCapIsAnnouncedBehindAProxy`.
