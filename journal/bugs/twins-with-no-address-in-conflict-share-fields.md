# Two logins of one path share their fields, if their addresses are in different fields

State: fixed

**Found by** a model, on the real programs, while it fixed [a third address](a-third-address-got-both-sites-logins.md).

**How it showed.** One device adds a path with `url` and a PIN. Another, before they sync, adds the same path with only `url2` and a password. The page of `url2` was offered the PIN.

**Cause.** Sides were told apart only where one field had two addresses, and by a rule for each thing that could follow.

**Fix.** [One rule](../sides-of-a-login.md#one-rule-for-a-split) has replaced those, and the first addresses of two twins are rivals whatever their fields.

**Tests.** `TestALoginWithOnlyAFurtherAddressGetsNothingOfItsTwin`, `TestATwinsFurtherAddressGetsNothingOnceTheOtherIsRemovedOrRebuilt` and `TestNoRebuildMixesTwinsWhoseAddressesAreInDifferentFields` failed before it.
`TestARebuildDoesNotSplitTwinsOfOneLogin` holds the other side.

**Not covered.** If one record is given `url` on one device and `url2` on another, it is one login with two addresses.

**Twins that each purged their history before they met** still shared their fields. Each address counted as rebuilt, and two rebuilt addresses as having met.
But a purge lists what it has seen, so now they have met only if one list names both. `TestTwinsThatEachPurgedTheirHistoryBeforeMeetingStayApart` failed before that: the forum was offered the bank's PIN.
`TestNoRebuildMixesTwinsThatEachPurgedTheirHistory` adds each way of meeting and rebuilding.
