# `audit` listed every password, new ones too, after a removal of version 1

State: fixed

**Found by** a model tester, with the real programs. A release that wrote version 1 removes the phone, and a password is changed. After the upgrade `exposed` lists it, and any that is saved later.

**Cause.** An act of version 1 is no part of the history, so nothing comes after it. Its number was compared with those of version 2, and it passed for one that is still stored.

**Fix.** It counts as erased, and dates decide what is sure. A password that may have been saved unaware of it is [listed as such](audit-on-a-newcomer-goes-by-dates.md).

**Test.** `TestARemovalOfVersionOneExposesNoLaterPassword` failed before.
