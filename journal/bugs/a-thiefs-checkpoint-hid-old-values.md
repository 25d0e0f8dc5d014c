# A thief's checkpoint could hide old values

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it showed.** A checkpoint left out old passwords, and said that it had all. Every device took it, and erased them.

**Cause.** The check compared only the values that apply.

**Fix.** It also looks for old values that nobody purged and the snapshot lacks. The device then treats the checkpoint as it does an earlier release's: it shows those values, writes a checkpoint with them, and erases nothing before that.

**Not chosen.** Raising `disputed`. Releases differ in what they keep, so it could accuse an honest device, and nothing is lost by now.

**Left.** Some device must be unlocked before it erases. If none is, [that is like a purge](a-newcomer-takes-a-checkpoint-on-trust.md).

**Test.** `TestOldValuesThatACheckpointHidesComeBack`, seen to fail without the fix.

**Cost.** One more pass over the changes in each check. Not timed.
