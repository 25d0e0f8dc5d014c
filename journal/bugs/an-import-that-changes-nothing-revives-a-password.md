# An import that changed nothing revived a password

State: fixed

**Found by** a model that tested crossing commands. It read the code, and then showed it on two devices.

**How it showed.** The owner had saved one password in both products. A [later export](../a-later-export.md) was "already in the vault" on one device, while another purged the record or removed the field. After a sync the password was current again. A crossing delete was undone, and a crossing save was in a false conflict, even after `purge --history`.

**Cause.** The import wrote the equal value again, so that the next one would know it as the file's. That was an ordinary edit, and outlived whatever had not seen it.

**Fix.** It is a kept write, as a purge of the history makes. So it stands for the owner's write, and [shares its fate](../copies-share-their-originals-fate.md).

**Not chosen.** To write nothing would make a conflict of the next export's password. To name the owner's write in the item's mark would not end the conflict with an earlier export's value. Both were only reasoned.

**Left as it is.** If the file names another site, the values that both have are still written with that address, as its side of the conflict. That import is reported as a change.

**Test.** `TestAnExportThatAgreesWithOursRevivesNothing`, whose five crossings all failed before.
