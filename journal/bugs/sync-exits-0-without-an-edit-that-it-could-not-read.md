# `sync` exits 0 although a mailbox shows a deposit that it could not read

State: fixed

**Found by** model testers, on the real programs.

| How it showed | Cause | Fix |
|---|---|---|
| A phone that was off for eight days exits 0 without the laptop's expired edit | The laptop counted as `stale`, and so was excused | A peer whose deposit has expired unread is not excused |
| The same, and the laptop is not even named as unheard, if the phone had never seen its slot in those mailboxes | An expired slot has no head, so nothing says whose it is | It counts against each peer that has no slot there and has not answered for a week, until that peer's next statement |
| A device that was paired after the laptop's backup exits 0 without the laptop's left edit, and has it a round later | The restored laptop had forgotten it, and sealed its new head to the others. That was no doubt, since the laptop's last statement knew the device | A head from after a leap that the device cannot open is the doubt `unopened` |

**Not chosen.** Telling an expired slot's writer by its counter. Each device's has its own offset of 30 bits, but a restore leaps by up to 27, and the guess would be on the unsafe side.
Blaming at every reading: a newcomer would then fail for a tablet that was in a drawer before it was paired (`TestASlotThatExpiredBeforeAPairingFailsNoNewcomer`).

**At an earlier address.** At first the third fix held only at the vault's present address, since elsewhere a removed device could raise the doubt again and again. But a disk may be put back to before the vault moved.
Now the sign counts there too, unless that peer's last one is under 35 days old and has not come true. So a removed device can fail each `sync` until the peer next answers, once in that time, and can thereby hide a true sign.
`TestAPeerThatIsRestoredToAnEarlierAddressIsADoubt` failed before.

**Tests.** `TestADepositThatExpiredUnreadSpeaksForNobody`, `TestAnExpiredSlotOfUnknownOwnerExcusesNobodyUntilItsNextWord` and `TestADeviceThatARestoredPeerHasForgottenKnowsThatItMayBeBehind`. Each failed before.

**Cost.** `sync` exits 7 until such a peer is heard from, or removed.
