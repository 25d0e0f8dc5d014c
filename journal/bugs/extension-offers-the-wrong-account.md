# The extension offers one account's new password only to another

State: fixed

**Found by** a model, with the unchanged packages in Firefox and Chromium.

**How it showed.** Bob signs in, in two steps. Ann then signs in by a fill, and changes her password on a form with no user name. The only update on offer was Bob's.
If she chose the password that Bob had, the window said that the vault had it already, and offered nothing.

**Cause.** A form with no name took the last that had been noted in its tab, as if it had been typed there. A filled login was not noted at all.

**Fix.** A filled login's name is noted. A name that was not in the form is a guess, and the window then lists the site's other accounts too. An update sends the chosen account's own name.

**Test.** `changeAnotherAccount` in `TestTheExtension`, which failed without that list.
