# Two imports mixed unrelated records, and an imported accent made two fields

State: fixed

**Found by** a model tester (the clients): `two-imports-mix-two-records` and `imported-accent-makes-two-fields`.

**How it showed.** Two devices each imported an unrelated "WiFi" and moved it away; after a sync there was one record. A field with a decomposed accent was removed, set again and restored, and `get` gave the wrong value.

**Cause.** All of an imported record's ID came from its path, username and URL. A removed field's spelling was passed over, so the next value went under another key.

**Fix.** Only the family is derived, so such records are twins, which part if either moves. In the trash, where twins are not joined, the entry's dates take the place of the random half.
A removed name keeps its spelling, and an old value is restored under the spelling that the record has now.

**Tests.** `TestUnrelatedImportsOfOneNameStayApart`, `TestOneTrashImportedOnTwoDevicesIsListedOnce`, `TestRemovedNameKeepsItsSpelling`.

**Changed tests.** `TestImportNeitherOverwritesNorRepeats` requires that an ID does not depend on the password. Its two devices now have the same random numbers.

**Cost.** If two devices import one file and one moves a record before they sync, there are two records, as with typed ones. Entries in the trash are doubled if one of the two devices runs 49c67af.
