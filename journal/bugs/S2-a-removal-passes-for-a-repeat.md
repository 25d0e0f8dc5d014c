# A thief could remove a device unannounced, by marking the removal as a repeat

State: fixed

**Found by** a reading of the table of attackers against the code. No release had it.

**How it showed.** A thief with a program of his own signed a removal with no cuts, and then a removal of the NAS that named it as repeated. The NAS was out, and the other devices gave no notice.
An empty cut of an already removed device likewise suspended all that it had paired.

**Cause.** A [repeat](S2-paper-key-removes-the-thiefs-victim.md) was never announced, since an honest one removes nobody new. Nothing checked that.

**Fix.** When repeats take effect, a device works out the membership without them. If anyone would be paired then, it announces them as removals. That also covers one that waited, void, for the removal that it names.

**Not chosen.** Voiding a repeat whose target the named removal does not have. That misses the empty cut. And a thief who has a folder's earlier keys might undo the first removal's reach, and the repeat with it.

**Tests.** `TestARemovalThatPassesForARepeatIsAnnounced` and `TestAnHonestRepeatIsNotAnnounced`.

**Cost.** One more computation of the membership when a repeat arrives; not measured.
