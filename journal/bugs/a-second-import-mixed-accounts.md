# A second import mixed accounts, and lost logins

State: fixed

**Found by** model testers, with the real programs, on one device with no fault.

| How it showed | Cause |
|---|---|
| One account got another's password, or a dropped site the next password | Some fields were updated while others were in conflict |
| A password that was saved beside a file's address went to no site, and left the export | The unchosen address counted as one that its writer had |
| A cloned login or a further passkey was skipped for a record that the same import overwrote; items that were once equal shared a record for good | Duplicates were looked for among records that other items had taken |
| Rows with different titles became one record | A user name and address alone matched |
| An older file's rule stopped a login from being filled in | It became a rival, which binds at once |
| `held accept` and `undo` made a file's values current, or gave them to a site that was never chosen | Four places built a copy's header by hand, and two dropped the flag of its import |
| Unrelated rows of two files were fused, once in about 480 pairs of large files | All rows had the same empty ID, so a shared family of 32 bits tied them |
| An item that had left the archive stayed hidden, unnamed | Only the opposite change was named |

**Fix.** [A login is imported whole or not at all](../items-kept-whole.md). `edit.Repeating` gives every copy of a write its header. A row's mark has a digest of its path.

**Tests.** `TestNoSecretGoesWhereItNeverWas`, `whole_test.go`, and the two laws in `lab/edits`. The testers' scripts failed on 0.8.0.

**Cost.** More changes are conflicts: a new password is one if you have changed the login's user name or sites here. An older file's values are only named. Release 0.8.0 lists an offer as one masked field, and cannot apply it.

**What remains.** If a CXF item's first passkey is removed there, its record takes the second, and that one's own record is named as gone.
