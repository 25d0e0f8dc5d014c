# The extension offers to save a site's scrambled copy of a password

State: fixed

**Found by** a model, with the unchanged packages in Firefox and Chromium.

**How it showed.** A site's button hashes the password in its field, and then sends the form. After each sign-in, even one that Keystead had filled in, the window offered to update the record with the hash.

**Cause.** The form was read at the click, and again at `submit`. The site's handler runs between the two, and the second reading replaced the first.

**Fix.** A password is read once for each act of the owner's: the next reading waits for a tap, a key, an input or a fill.

**Not taken.** Remembering what the owner last typed would also cover a site that hashes when the field loses the focus. But it would save the wrong value if the site's own generator then fills the field.

**Test.** `keepWhatWasTyped` in `TestTheExtension`, which failed with the hash without the fix.
