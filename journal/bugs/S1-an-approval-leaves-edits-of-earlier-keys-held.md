# An approval left a renewed device's earlier edits held

State: fixed

**Found by** a model tester (random steps on the real programs): `approve-leaves-a-renewed-devices-edits-held`.

**How it showed.** A phone changed a password and later ran `renew`. It was suspended when its sponsor was removed. After `devices approve` every device showed the old password, with a warning, and the new one stayed held.

**Cause.** An approval admits one identity. The one that had written the edit stayed unadmitted, and could not be approved, being removed.

**Fix.** `approve` also approves the earliest unadmitted identity whose keys the device's renewals have ended. That admits the later ones. They stay removed, so their edits apply up to each renewal's cut.
An identity that `--keep-old` left in use is another machine, and is not approved. No rule of membership has changed, so 49c67af reads both approvals alike.

**What is left.** If the phone ran `recover --keep-others` instead, it is never suspended, so there is nothing to approve. By a reading, its earlier edits are then held, with a warning, until `held accept`.

**Tests.** `TestAnApprovalAppliesWhatADeviceWroteBeforeItsRenewals` and `TestAnApprovalLeavesTheOriginalOfACopySuspended`.

**Cost.** One more act and notice. As for any device, the approval is refused while it would pair another that the earlier keys had paired.
