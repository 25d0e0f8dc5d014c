# Undo in the page's editor rewrote mixed line ends

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A CRLF that was deleted and brought back by Ctrl+Z was saved as LF.

**Cause.** The undo passed for new text.

**Fix.** A text that the box has had before gets the ends that it had then.

**Test.** `TestChangingRecords/keepLineEnds`.
