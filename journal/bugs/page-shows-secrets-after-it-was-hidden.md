# Secrets stay in clear text while the page is hidden

State: fixed

**Found by** a model tester, with the unchanged programs in Chromium.

**How it showed.** A revealed passphrase on the unlock screen, the paper key and a revealed password were all still there when the app came back.

**Cause.** Only a lock or a timer covered anything.

**Fix.** `concealing.js` covers each when the page goes out of sight, and empties the unlock screen. The paper key comes back at a tap, since the vault is not yet made and the words are shown only once.

**Test.** `coverWhenHidden` in `TestTheWebApp`, and for the paper key the page's own story of making a vault.
