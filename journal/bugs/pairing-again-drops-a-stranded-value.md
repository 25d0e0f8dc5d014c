# Pairing a salvaged folder again dropped a stranded value

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Damage stranded local-only edits, the owner saved over one, and the folder joined again while its old identity was still paired. The replaced value was in no history.

**Cause.** A replaced edit was copied only if its copy applied, and these are held.

**Fix.** It is copied in either case, unless it was purged.

**Test.** `TestPairingAgainKeepsAStrandedValue`, which was expected to fail.

**Cost.** A few more copies in a hand-over.
