# The page saved line ends that nobody meant

State: fixed

**Found by** a model tester, in Firefox on the real programs.

**How it showed.** A password that was pasted with its line end and followed by Enter was saved with two line ends. A PIN in a field of the owner's own kept the Enter after it.
A stray Enter in a hidden field replaced its value. Adding a line to a note turned all its CRLFs into LFs.

**Cause.** The editor dropped just one line end, in four fields only, and took a box that had grown for a text of several lines. A text area knows only LF.

**Fix.** Outside the notes, a single line is saved without line ends, and line ends alone do not change a hidden value. The editor follows each change to a text, so every line keeps the end that it had.
A hidden field says that typing replaces it.

**What failed.** The first fix gave line ends back only if all were alike, so `a\r\nb\nc\rd` got LF throughout. It also took the blank lines from around a note of one line.

**Test.** `TestTheEditorSavesNoLineEndThatWasNotMeant` and `TestChangingRecords/keepLineEnds`, which failed before.
