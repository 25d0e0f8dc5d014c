# Two logins of one path share their fields, if their addresses are in different fields

State: open

**Found by** a model, on the real programs, while it fixed [a third address](a-third-address-got-both-sites-logins.md).

**How it shows.** One device adds a path with `url` and a PIN. Another, before they sync, adds the same path with only `url2` and a password. The page of `url2` is offered the PIN.

**Cause.** [Sides](../sides-of-a-login.md) are told apart only where one field has two addresses. Here none has.

**Tried.** Nothing yet. This is the third case of its kind, so the rule may have to change: give a value only to the addresses that its writer had seen.

**Test.** `TestALoginWithOnlyAFurtherAddressGetsNothingOfItsTwin`, expected to fail. It first passes with both addresses in `url`.
