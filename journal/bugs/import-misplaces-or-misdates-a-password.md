# Import misplaced or misdated passwords

State: fixed

**Found by** model testers.

**How it showed.** An archived login took the live one's path. A title's password went into the path. A custom field named `password` became the login's. A Bitwarden password was dated by the item's last edit, so `audit` missed it. A header with `Login` and `Web Site` was refused. An entry that had only lost a field was added beside its record in silence.

**Cause.** Paths and fields' names went to whoever asked first. An address that did not parse was used whole. The present password first appeared in the last version. Headers were matched by three names alone, and versions compared by the new one's fields.

**Fix.** Live entries get paths first, and the pair is named. IDs still go in the file's order, so that twins match those of earlier releases. An address is masked before its host is read. The login's names are reserved. Bitwarden's and 1Password's present password gets a version at the time of its change, which a second import does not take for another entry. An item that gives no such time, and Enpass's, keep the item's date.

**Tests.** Those of `importer/faithful_test.go` and `test/import_versions_test.go` all failed before.

**Cost.** One more version for some records. An entry whose path or field is now read differently is added again by a second import of its file.
