# One lost act cost a folder, or its peer

State: fixed

**Found by** a model tester.

**How it showed.** With two to eight wrong bytes in one stored act:

- in the genesis or the device's own admission, the folder was refused, with its local-only edits;
- in the only peer's admission, the device forgot that peer and gave an old password with no doubt;
- in a removal, it stayed restored for as long as it synced by mailbox.

**Cause.** An act was stored whole only once, and a device needs its acts in order to ask for any. The spine hid the loss from the count.

**Fix.** Each act has a [spare](../salvage.md#a-lost-act). If both are lost and a known peer is no longer a member, reads have the doubt `lost`. [The rest of that case is open](a-lost-sector-can-cost-a-sole-device-more.md).

**Test.** `TestNoActIsLostToDamageInOnePlace` and `TestADeviceThatHasLostItsPeersAdmissionIsInDoubt`, which failed before.

**Cost.** Acts take twice their room on disk. Each start compares them with their spares, and the first one writes those. Not timed.
