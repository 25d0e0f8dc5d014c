# A browser that has lost its vault says "Welcome"

State: fixed

**Found by** a model tester, with the unchanged programs in Chromium.

**How it showed.** One flipped bit in the browser's database erased the whole store. The page looked like a first start.

**Cause.** Nothing outside that database said that there had been a vault.

**Fix.** A mark in `localStorage` does, until the device retires. The page then says what was lost and what to do. Clearing all of a site's data takes the mark too, so the web app keeps its hint for that.

**Test.** `loseTheStorage` in `TestTheWebApp`, and `TestTheWebAppRetires` for the opposite.
