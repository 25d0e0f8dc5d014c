# A deposit that was shown as expired too soon passed for read

State: fixed

**Found by** a model tester, on the real programs with the lab's lying mailboxes. `22f47cc` does the same.

**How it showed.** A vault's mailboxes show a fresh deposit as expired. `sync` exits 0 without the password. It still does once they are honest again, and have the deposit to give.

**Cause.** The device noticed the lie, but only to add a stand-in. It kept the receipt, and still listed the slot as its peer's. So the slot spoke for that peer, and later reads said that the device had it.

**Fix.** Such a slot is stored as withheld until its head comes. It has no owner meanwhile, so `sync` exits 7 unless another mailbox has the peer's slot, and each read asks for it.

**Test.** `TestADepositThatExpiresEarlySpeaksForNobody`.
