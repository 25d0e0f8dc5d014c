# A later import paired one account's name with another's secret

State: fixed

**Found by** a model tester (moving in), on the real programs.

**How it showed.** An item's user name went from ann to bob and back over three exports, each time with a new password. The third import made ann's password current under bob's name, with only the name in conflict. `resolve --keep current` left that pair, and no conflict. A CXF item whose two logins or two passkeys change places does the same, and the passkey's private key then stood beside another account's handle. No value was lost.

**Cause.** Each field was judged alone. A value that the record has had before is a conflict, and a new one is an update.

**Fix.** If the user name or a part of a passkey becomes a conflict, all the item's changes do, as with a changed site. Either choice then gives a pair that belonged together. The price is one more field in a conflict that the owner has to settle anyway.

**Test.** `TestASecretDoesNotGoInWithoutItsAccount`, which failed before the fix.
