# A lost device's attachment was given up on a tight disk

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The remover has no room for a lost phone's attachment. With room again an hour later, the file was never fetched.

**Cause.** What did not fit was left out of what was needed, so the slot counted as read, and was forgotten.

**Fix** (`sync/exchange/sweep.go`). A slot stays unread while it offers an awaited chunk that has no room. That is the doubt `unswept`.

**Test.** The scenario `a-swept-attachment-waits-for-room` fails without the fix.
