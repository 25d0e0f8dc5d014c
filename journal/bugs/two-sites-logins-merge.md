# One site was offered another's password

State: fixed

**Found by** a model tester (clients and connectors), on the real programs.

**How it showed.** Two devices saved one user's logins for `https://host` and `http://host`, or for two ports, before they synced. The address that won was offered both passwords, and the other none.

**Cause.** The browser named a record by its host alone, and one path made twice is one record. Only the shown address was indexed, and every value went to it. Any two `add`s of one path did the same.

**Fix.** The path has the scheme and the port. `Logins` gives each address [only what was saved for it](../sides-of-a-login.md), which also mends records that have merged already, for apps and git too.
The browser and git save beside such a record, since an edit would replace the other site's password.

**Test.** `TestEachSideOfAConflictStaysAtItsOwnSite`, `TestNoOrderOfSavesGivesASiteAnothersValue`, `TestTwoSitesThatShareARecordKeepTheirOwnLogins`, `git_devices.txt`.

**Cost.** A password that is saved while the address is in conflict is filled only where both addresses fit, until the owner picks one.
