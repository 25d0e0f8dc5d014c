# A removal took peers back to dead servers, in silence

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The laptop set new servers after its last backup, and was lost. The recovery voided that list. The phone heard, and left the working servers with no notice. The NAS stayed on them, and never heard of the removal.

**Cause.** Only lists that count were searched for a peer, and only an arriving act was announced.

**Fix.** A voided list stays in use while a paired peer has stated it and lacks the removal or roll. The change of list is announced.

**Test.** `TestAPeerIsFetchedBackFromAListThatARemovalHasVoided`.

**Cost.** Devices contact a thief's servers for as long as a peer of theirs is still on them. The owner has to set the list again.
