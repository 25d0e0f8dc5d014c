# The editor copied dots for a password

State: fixed

**Found by** an earlier study by a model, which used the page in Chromium.

**How it showed.** In Chromium, a password that was copied or cut from a covered box came out as bullets. They could be pasted into a site, or saved. The tests ran only in Firefox, which copies the text.

**Cause.** The box is a text area under `-webkit-text-security`, and Chromium copies what it draws.

**Fix.** Copy, cut and drag hand over the selected text themselves, and each covered box has a Copy button. A password input was not tried again: it drops line ends, and browsers offer to save it. Transparent text was rejected unbuilt, since a screen reader or forced colours would give it away.

**What remains.** A page cannot set the selection that X11 pastes by the middle button. That was not tried.

**Test.** The step `copyFromACoveredBox`, with the real keys and clipboard. It failed in Chromium at the first paste. Dragging has no test.
