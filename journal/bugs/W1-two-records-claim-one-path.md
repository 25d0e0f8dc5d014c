# `get` printed an old password with no warning when two records claimed its path

State: fixed

**Found by** two model testers (the core, and the commands): `deleted-record-takes-path-of-new-one`, `import-hides-a-newer-login`, `held-twin-gives-no-warning`, `set-then-get-gives-another-record`
and `set-then-get-gives-other-value`.

**How it showed.** The newer password was at `PATH~ID`, or held in a twin, and reads of `PATH` said nothing. In two cases the very `set` moved its record off the path.

**Cause.** Only the record that had lost the path was marked, and held values were looked for by path only if no record was found. A record that had outlived a purge was ranked by its last edit, and its next edit dated it anew.

**Fix.** A record lists its rivals, and the held fields of every record that claims its path; `MayBeOutdated` counts both. `attachment get`, `attachment ls` and `edit` now warn too, and they and the git helper warn of a conflict in what they read.
A survivor keeps the age that it was shown with, and a plain edit of `PATH~ID` leaves it under that name.

**Not chosen.** Giving the path to the newer record. A folder of 49c67af would show other values after the upgrade, two releases would differ on one vault, and no ranking is right in every case.
So in the first two cases `get` still prints the older record's password, and names the other record.

If one device edits joined twins while another renames its own, they stay one record. The edit was made to both and may have replaced values of both, so it cannot be split. Every differing field is a conflict, of which reads warn.

**Tests.** `TestGetGivesWhatSetSavedWhereTwoRecordsClaimAPath`, `TestHeldTwinIsNamedInTheRecordThatIsShown`, `TestRecordsThatClaimOnePathNameEachOther`, `rivals.txt`, and [the model](../record-commands.md).

**Cost.** While anything is held, each read goes through the vault's records once. Not measured.
