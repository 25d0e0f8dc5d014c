# The extension takes the last masked field for the new password

State: fixed

**Found by** a model, with the unchanged packages in Firefox and Chromium.

**How it showed.** On a form that asks for the new password, the same again, and then the present one, the window said that the vault had this login already. The new password was gone.
On a sign-in with a masked one-time code after the password, it offered to update the record with the code.

**Cause.** Unless `autocomplete` said otherwise, order alone decided.

**Fix.** A value that was typed twice is the new password. A field's name can say that it is for the old one. One named as a code, a PIN, a token or an answer is no password while the form has another, and a code is never offered for saving.

**What stays a guess.** Of two masked fields with different values and no telling name, the second was taken. [Both are now offered, with a warning](extension-reads-a-tidied-form.md).

**Test.** `findFields` in `TestTheExtension`. Six of its seven new forms failed without the fix; the other holds that a lone PIN is still a password.
