# Common forms bring no offer to save

State: fixed

**Found by** a model tester, with the unchanged packages in Chromium and Firefox.

**How it showed.** No offer came for an `input` of type `button`, a link that submits, an arrow, "Log in to Backoffice", a form inside a table, a password that was shown first or in a new element, or a page made by `document.write`.

**Cause.** Only a button with certain words counted as sending, a form's fields were looked for only inside it, and a field was known as masked only once it had had the focus.

**Fix.** `sending.js` holds a reading at any other tap, and notes it if the page or its password then goes. Masked fields are noted before each tap, and the listeners are set again after `document.open`.

**Test.** Ten trials of `keepWhatFormsSend` in `TestTheExtension`.
