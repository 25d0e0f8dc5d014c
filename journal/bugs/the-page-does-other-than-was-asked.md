# The page did other than was asked

State: fixed

**Found by** a model tester, in Chromium.

**How it showed.** Renaming to "Team/" made a record of that name. Adding a field "Password" replaced the password. Restore beside "deleted" trashed the record. It said "No records yet" of a full archive, did not find a user name that the trash showed, and showed IDs there. "same" and "same " looked alike.

**Cause.** Typed names were taken as they stood, an existing field silently took the focus, and the history offered Restore on every line.

**Fix.** A final slash moves the record into the folder, as `mv` does, and a new record needs a name. An existing field is named as such. A state has no Restore. The list, the search and white space are shown for what they are.

**What failed.** The library cannot refuse such paths: `mv --exact` promises them.

**Test.** `TestChangingRecords/renameIntoAFolder`, `addAFieldThatExists`, `restoreNoDeletion` and `lookOnOtherShelves`.

**Cost.** None.
