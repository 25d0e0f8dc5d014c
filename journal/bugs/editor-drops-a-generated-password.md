# The page drops a generated password

State: fixed

**Found by** a model tester, with the unchanged programs in Chromium, as a web app.

**How it showed.** New, Generate, Copy, and off to paste it. The browser ended the app, and there was no record and no notice. A lock or a second tab dropped the password too.

**Cause.** It was only in the editor.

**Fix.** `draft.js` saves it under `generated/` before the editor shows it, as the extension does. Save and Cancel move that record to the trash. Keeping it only at Copy was the other option, but a password can be typed elsewhere by eye. The cost is two more edits and a record in the trash for each such editor.

**Test.** `keepAGeneratedPassword` in `TestTheWebApp`.
