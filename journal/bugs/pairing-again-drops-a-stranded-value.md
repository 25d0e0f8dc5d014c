# Pairing a salvaged folder again drops a stranded value

State: open

**Found by** a model tester, on the real programs.

**How it shows.** Damage strands local-only edits, the owner saves over one, and the folder joins again while its old identity is still paired. The replaced value is in no history, and a removed field has its old value.

**Cause,** by reading. `HandOver.copy` keeps a replaced edit as a link only if its copy applies, and these are held. No fix was tried.

**Test.** `TestPairingAgainKeepsAStrandedValue`.
