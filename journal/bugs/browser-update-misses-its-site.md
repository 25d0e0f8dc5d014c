# A browser's update was confirmed, and its password was then not offered, or offered to another site

State: fixed

**Found by** a model that drove `keystead browser host` over its pipes, beside two daemons.

**How it shows.** A page is given a login. The record is then purged, archived or given another address, and the owner clicks Update.
The password went to that record: after a purge to one with no address or name, and after a change of address to the other site, as a sure value.
So did an update that named a form on another site. By its source, the extension sends one when a site with no login redirects to one that has one; that was not run.
An update whose password was the one that the page had been given saved no password, although the record had another by then.

**Cause.** `update` compared only with what the page was given, and never looked at the record as it stood.

**Fix.** It looks up the form's site. If the record is not among its logins, the update is saved as a new login. A password that differs from the present one is always saved, as a conflict if need be.

**Tests.** `TestAnUpdateOfARecordThatIsNotThePagesBecomesANewLogin` and `TestAnUpdateSavesItsPasswordAlsoIfThePageWasGivenIt`.
