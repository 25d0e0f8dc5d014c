# A later form replaces the login that waits to be saved

State: fixed

**Found by** a model, with the unchanged packages in Firefox and Chromium.

**How it showed.** The owner types a new login, and the site's next step asks for a PIN in a masked field. The window offered to save his name with the PIN, and the password was gone.

**Cause.** Each site had one waiting password in each tab, so that a second try would replace a mistyped one.

**Fix.** Only the same form, for the same name, replaces one. A form is known by the names of its password fields. Other passwords wait side by side, the newest first, and each card warns that there is another.

**Limit.** Two steps whose fields are alike in name, label, placeholder and length look like a second try. The card [keeps the earlier password](../typed-and-filled.md#what-stays-a-guess).

**Test.** `keepWhatWasTyped` in `TestTheExtension`, which had only the PIN without the fix.
