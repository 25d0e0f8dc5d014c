# An imported login is filled in where the old product would not fill it

State: fixed

**Found by** two models, with the real programs and files that they wrote.

**How it showed.** A login that Bitwarden was told never to fill, or that KeePassXC hid or had let expire, was offered to its whole host. One for an exact page went to a stranger's page there. A custom field named `url` became an address, and the further addresses of most KeePass apps became none. No warning named a record.

**Cause.** The importers dropped those settings or kept them as text, and nothing that fills read any.

**Fix.** [Rules of the record's own](../rules-for-filling.md). CSV exports carry them in a last column, which also brings `csv-exact`'s folders back.

**Tests.** `TestRules`, `TestARecordsRulesAreObeyed`, the transcript `fill_rules.txt`, the importer's `*-rules.txtar`, and `TestAnExactCSVComesBackWithItsFolders`.
