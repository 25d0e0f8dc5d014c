# H4. A restored device waits for ever between turns

State: fixed

**Found by** a model tester (load), in `restored-device-is-never-released`.

**How it showed.** After the guide's three syncs the device has everything, and stays `restored`. `renew` is refused.

**Cause.** The wait ends at a peer's echo, and a peer wrote its slot only for a device that lacked something.

**Fix.** A statement marked restored is a reason to write. The report also suspected that meeting its own lost revision set the state again. That variant passed 4 runs of 4, so I changed nothing for it.

**Test.** The scenario `restored-is-released-in-turns`: 20 of 20 seeds fail on 49c67af.

**Cost.** One check-in for each restored statement that comes by mailbox.
