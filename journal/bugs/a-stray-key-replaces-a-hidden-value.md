# A stray key in the editor replaced a hidden value

State: fixed

**Found by** a model tester, in Chromium.

**How it showed.** After Enter in the hidden notes, Show gave an empty box, and Save replaced all the lines. One space in the hidden password saved " ".

**Cause.** Any text at all in a hidden field's box counted as its replacement, so Show no longer fetched the value.

**Fix.** White space alone is no replacement, for Show and for Save. Real text in a hidden field of several lines gets a line which says that it replaces the whole.

**Test.** `TestAStrayKeyReplacesNoHiddenValue`, in Firefox.

**Cost.** To make a password of spaces alone, show the old one first.
