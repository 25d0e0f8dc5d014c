# The git helper missed a later helper that was set for one address

State: fixed

**Found by** a model, in the code.

**How it showed.** A purged token that such a helper gave to git was saved again, as if the owner had typed it.

**Cause.** Only `credential.helper` was read.

**Fix.** It also asks git for the helper that fits the address. Git does not give that one's place in the order, so it counts as later.
It is still missed if Keystead itself is set only for that address.

**Test.** `git_echo.txt`.

**Cost.** Where such a helper comes first, a removed token that is typed again may need `keystead set`.
