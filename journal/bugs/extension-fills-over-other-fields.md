# A fill writes over what was typed in other fields

State: fixed

**Found by** a model tester, with the unchanged packages in Chromium and Firefox.

**How it showed.** Filling in the password replaced a typed new address or payee with the user name. With two masked fields it went to the first, a mail server's. A new password overwrote the present one.

**Cause.** The choice of fields ignored which was tapped, and what the others held.

**Fix.** `filling.js` gives the password to the tapped field. Another keeps what the owner typed, unless it is plainly for the name or for repeating a new password. A field in a folded box gets nothing. The cost: an e-mail address that was mistyped stays until its own field is tapped.

**Test.** `fillTheTappedField` in `TestTheExtension`.
