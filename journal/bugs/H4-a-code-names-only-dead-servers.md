# A pairing code names only dead servers

State: fixed

**Found by** a model tester, on the real programs.

**How it shows.** With half of a list's servers gone, about one code in twenty failed, though both devices could reach ten servers.

**Cause.** `Invite` picked the code's servers by a hash, before it had dialled any. Neither side ever looked beyond three of each role.

**Fix.** `Invite` returns when a server has answered, and names those first that work. If none does within 2 s, it goes on to twelve of each role. So does a newcomer with the list and only the words. Drawing a new code instead was not taken: it would not help a newcomer whose own network blocks the first three.

**Left.** With every server silent, the code appears after 4 s. The newcomer then fetches the vault through the vault's own servers, so one of those must work too.

**Tests.** `TestAPairingFindsTheServerThatWorks`, where one relay of five is alive. It failed before.
