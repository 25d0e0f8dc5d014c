# Edits waited for timeouts while the relays were down or lying

State: fixed

**Found by** `relay-storm` at full size, beside 22f47cc. No promise was broken. [The journal](../losing-the-relays.md) has the figures.

| Cause | Test that failed before |
|---|---|
| With no relay a push went nowhere, and the deposit waited for its answer | `edit-waits-for-no-lost-relay` |
| A reader that was told to dial for a large push did so, and asked nobody | `push-too-large-for-a-lease` |
| A slow relay's late letters drew peers back from the path that worked | `slow-relay-draws-nobody-back` |
| A dead spare relay was dialled twice, and then pinged at the pace for lost datagrams | `TestASpareRelayThatIsDeadCostsOneDial` |

Idle vaults also met again on their fourth mailbox, and then on a spare relay. `TestWhatLosingTheRelaysCosts` holds those counts.
