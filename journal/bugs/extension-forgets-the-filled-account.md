# A new password is offered to the account that was not filled in

State: fixed

**Found by** a model tester, with the unchanged packages in Chromium and Firefox.

**How it showed.** With two accounts at a site, Keystead filled bob's password into the form for a new one. The first Update put the new one in ann's record.

**Cause.** A form with no field for a name got the tab's last name.

**Fix.** [One rule](../typed-and-filled.md) says whose form it is. The frame's script is told whose password it fills in, and the page is not. A card with a guessed name warns if the site has several accounts.

**Test.** The trials `filled`, `hidden` and `payee` of `keepWhatFormsSend`.
