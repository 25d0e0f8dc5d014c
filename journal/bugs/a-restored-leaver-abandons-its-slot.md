# A restored device retires, and nobody reads what it had left

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A laptop leaves a new password in the mailboxes, and its whole disk is then put back. With the mailboxes out of reach, it retires to a NAS on the local network.
The NAS and a third device then showed the old password with exit 0, and held nothing.

**Cause.** Such a disk has no doubt until it reads its slot, and a round ends once the peers have answered. Nobody reads a removed device's slots but its own folder, and that was erased.

**Fix** (`device/driver/retire.go`). A device asks only after a round that has read enough mailboxes, and the slots of its earlier keys. It then finds that it is restored, and refuses until it has caught up.

**The price.** A device whose mailboxes are gone for good, or that is set to use no servers, must reach them or be given another list before it can retire.

**Since then** [the heir reads them too](a-restored-request-to-retire-is-answered.md). This check stays for the slots of earlier keys, which no heir reads, and to tell the owner at once.

**Test.** `TestALeaverFirstReadsWhatItHadLeft` fails without the fix.
