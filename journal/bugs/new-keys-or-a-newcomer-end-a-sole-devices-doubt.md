# New keys or a newcomer ended the doubt of a sole device that was put back

State: fixed

**Found by** two model testers, on the real programs.

**How it showed.** A sole device's folder is put back, and has the doubt `lost`. After `renew`, `recover --keep-others` or the pairing of an empty device it had none, and `backup --force` replaced the only file with the later saves.

**Cause.** The doubt was inferred from the alarm and from having no peer. New keys ended the first, and a newcomer the second.

**Fix.** Before any admission, and when a restored device stops waiting for want of a source, the doubt is stored as a finding of its own. Only `forks ack` ends that. A sponsor with the doubt says so in its reply, and the newcomer stores it too.

**Not chosen.** A mark in each statement, which would let one acknowledgement do for all: it changes what every peer parses. Ending the doubt when data comes: the device cannot name what it lacks.

**Cost.** After `renew`, a sole device still has an alarm until it is acknowledged. A newcomer of an earlier release ignores the sponsor's word.

**Tests.** `TestASoleDeviceThatWasPutBackKeepsItsDoubt` and `TestARestoredDeviceKeepsItsDoubtIfOnlyANewcomerIsLeft`, which failed before.
