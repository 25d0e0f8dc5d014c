# `--clip` wiped an image, and an old `wl-copy` wrote the secret to disk

State: fixed

**Found by** a model tester, and a model's reading of the manual.

**How it showed.** An image copied after `get --clip` was cleared. `wl-copy` before 2.3 kept the secret in `/tmp`, with only a warning.

**Cause.** Any failure to paste counted as the secret still being there, and an image gives one.

**Fix.** After a failure the clearer lists the clipboard's forms, and leaves one with no text. The old `wl-copy` is refused unless `/tmp` is in memory, before anything is saved.

**Tests.** `clipboard_image.txt` failed before. `TestAnOldWaylandCopyGetsNoSecretForTheDisk`.

**Cost.** On such a desktop `--clip` needs a newer wl-clipboard, or xclip. Left as it was: a second copy of one password is cleared by the first one's timer.
