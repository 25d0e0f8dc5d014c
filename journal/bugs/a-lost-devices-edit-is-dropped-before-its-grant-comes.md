# A lost device's edit was dropped if its grant was read later

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** One phone is lost, with a left edit. While its remover was off, a backlog arose with a change of keys in it, which the phone left to a supplier. The edit was neither applied nor held, and every `sync` exited 0.
The same happened if the grant, or the edit, was signed by another lost device's new keys. And after two removals `paper-key replace` refused for nine days, for a slot that never counted as read.

**Cause.** Each removed device had a reading of its own, with its own grants and heirs, in memory. An edit was marked as done before its key was tested, and was dropped without one.

**Fix.** In [the sweep](../every-device-sweeps.md) all slots share grants and heirs. Every edit is stored as it is read, and waits for its key under the doubt `no-key`. Grants are stored too.

**Tests.** `TestALostDevicesEditWaitsForAGrantThatIsReadLater`. The tester's three scripts pass.

**Cost.** A thief's edit under a useless key is now a doubt, which `forks ack no-key` ends.
