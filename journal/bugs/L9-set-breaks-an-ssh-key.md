# `set < id_ed25519` dropped the last byte, and OpenSSH refused the key

State: fixed

**Found by** using the real programs as an owner would.

**How it shows.** `get` gave a key with no final line end. So did a key pasted into `edit`, and a binary key that happened to end in one.

**Cause.** `set` dropped a line end from any input, for the sake of `echo`. The form of `edit` cannot show a final line end.

**Fix.** Only a single line of text loses it. `edit` ends a pasted key whose last line is `-----END ...-----`. One line that is not UTF-8 and has no control character may be either, so it counts as text, with a warning.

**Test.** `saving.txt`, `typed_input.txt`.
