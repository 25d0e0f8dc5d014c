# Two uses of the paper key that crossed held edits that both had seen

State: fixed

**Found by** a model that tested the roll on the real programs.

**How it shows.** The laptop recovers, and the NAS removes the phone with the paper key before it has heard of that. The NAS stays paired, and holds every edit that the laptop and the phone ever made, if it lacks their last ones. Its vault can look empty. The next roll made that cut final.

**Cause.** The plain removals that come with a roll carry no links, since the roll settles them and proves its own cuts. Beside a crossed roll they bind all the same, and a cut with no links allows nothing where its tip is missing. The tip never comes, since its holder is out.

**Fix.** Such a removal is no bound if a roll in force has seen it and cuts the device no later. Leaving it out whenever a roll had seen it was tried first, and the oracle caught that: a later roll may allow more. Links in both acts were not tried, since a recovery's three acts would not fit in one letter.

An earlier release's `recover --keep-others` did the same with no second roll: its device, which a roll had removed, brought the removal of its own earlier keys. That one is no longer taken from a suspended device.

If a later roll had brought the device back, the removal still bound unproved. It now borrows the links of any stored roll that has seen it and has the same cut.
`TestARemovalThatOutlastsItsRollHoldsNothingThatItsSignerHad` failed before. A removal from before 0.6.0 has no links to borrow.

**Test.** `TestACrossedRollHoldsNothingThatBothSignersHad`, `TestAnEarlierRecoveryOfADeviceThatIsOutDoesNotHoldItsEdits`, and the scenario `crossed-recoveries-prove-their-cuts`.
