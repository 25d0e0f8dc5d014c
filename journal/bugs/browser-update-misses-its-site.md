# A browser's update was confirmed, and its password was then not offered, or offered to another site

State: fixed

**Found by** a model that drove `keystead browser host` over its pipes, beside two daemons.

**How it shows.** A page is given a login. The record is then purged, archived or given another address, and the owner clicks Update.
The password went to that record: after a purge to one with no address or name, and after a change of address to the other site, as a sure value.
Plain use is enough for one case: log in at a site with no saved login, whose form leads to a site that has one. The extension offers Update, and the second site got the first one's password (versions 1.8.4 and 1.10.5.1, in Firefox).
An update whose password was the one that the page had been given saved no password, although the record had another by then.

**Cause.** `update` compared only with what the page was given, and never looked at the record as it stood.

**Fix.** It looks up the form's site. If the record is not among its logins, the update is saved as a new login. A password that differs from the present one is always saved, as a conflict if need be.

**Tests.** `TestAnUpdateOfARecordThatIsNotThePagesBecomesANewLogin` and `TestAnUpdateSavesItsPasswordAlsoIfThePageWasGivenIt`.
