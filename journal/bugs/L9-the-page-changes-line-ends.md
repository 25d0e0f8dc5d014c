# The page saved line ends that nobody meant

State: fixed

**Found by** a model tester, in Firefox on the real programs.

**How it showed.** A password that was pasted with its line end and followed by Enter was saved with two line ends. A PIN in a field of the owner's own kept the Enter after it.
A stray Enter in a hidden field replaced its value. Adding a line to a note turned all its CRLFs into LFs.

**Cause.** The editor dropped just one line end, in four fields only, and took a box that had grown for a text of several lines. A text area knows only LF.

**Fix.** In every field, a single line is saved without line ends, and line ends alone do not change a hidden value. A text whose line ends were all alike gets them back.
A hidden field says that typing replaces it.

**What remains.** A text with mixed line ends gets LF throughout when it is edited.

**Test.** `TestTheEditorSavesNoLineEndThatWasNotMeant`, which failed before.
