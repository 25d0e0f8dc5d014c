# A frozen tab never lets the vault go

State: fixed

**Found by** a model tester, with the unchanged programs in Chromium, with the freezing of hidden tabs that Android has.

**How it showed.** "Open it" in a second tab failed each time.

**Cause.** A frozen page keeps its locks, and hears no request.

**Fix.** `tabs.js` breaks the lock after 2 s, unless the first tab answers that it is being paired. The first tab can then save nothing, since each commit checks the head. Letting go at the `freeze` event was the other option, but a phone would then lock a minute after each switch to another app.

**Test.** `takeOverFromAFrozenTab` in `TestTheWebApp`.
