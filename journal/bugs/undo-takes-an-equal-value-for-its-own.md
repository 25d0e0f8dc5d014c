# `undo` took a later equal value for that of the undone edit

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** It overwrote a password that had been changed and then saved again. After `resolve`, it brought back one that both devices had replaced.

**Cause.** So that edits could be undone one after another, it took any later equal value for one that an undo had put back.

**Fix.** An undo lists the writes that it puts back, at 28 bytes each, and only those are looked through. A flag would not do: what an undo puts back may be a later save of an equal value.
What an earlier release has put back counts as saved again. Where another edit made the same change, as a second import of one file does, the refusal names it.

**Tests.** `undo/since_test.go`.
