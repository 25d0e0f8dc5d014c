# A generated password that was never used passes for the login

State: fixed

**Found by** a model, with the unchanged packages in Firefox and Chromium.

**How it showed.** Ann has a login, makes a new password there, and does not use it. At her next sign-in the window has two buttons "Fill in ann", and the first gives the unused password.
At a host that had only a sibling's login, the draft hid that. After a form was loaded again, the draft went into the field for the old password, and signing in with it brought no offer to save it.

**Cause.** A draft was a plain record, which only the card for saving told apart. `generated/` sorts before `web/`, and a draft's host is the nearest. Git and apps were given it too.

**Fix.** A draft has the rules `on-request forms-only`, which every client already obeys. Lists have it last, and it hides no sibling's login. The window marks it, warns of a doubt as if it were not there, and fills it in as a new password.

**Not taken.** A draft without an address would be offered nowhere, though it may be the only copy of a password that the site has taken.

**Test.** `TestADraftIsNeverTakenForTheLogin`, `TestALoginThatIsOnlyHeldGetsANotice`, and `changeAPassword` in `TestTheExtension`. Each failed before the fix.
