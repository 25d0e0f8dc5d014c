# The first lookup of a site left out a warning, and named the wrong device

State: fixed

**Found by** a model tester, who compared the first lookup after an unlock with the second in random histories, and then showed the first fault on the real programs.

**How it showed.** A locked device gets an edit that gives a login's path to a second record. `search --site` then lists the login with no warning, until some other command has read all records.
`Reader.Doubts` likewise lacked that doubt, or had an old count of held values. And the side of a conflict that a removed device had written was credited to the device that accepted it. No field's value was wrong.

**Cause.** [The first lookup](../listing-and-filling.md) merges only the site's records. The vault's doubts go by the counts of the last full merge, and the note of who wrote an accepted value is a record of its own.

**Fix.** The lookup merges everything if the last counts have a held value or a rival, or if one of the site's logins has one, or a conflict's sides. Such a lookup costs what it did before, and the short one too.

**What stayed.** `Doubts` left out a new rival at a path that the site does not use. [That is fixed too](doubts-after-a-first-read-are-stale.md).

**Tests.** Both cases of `TestTheFirstLookupSaysAllThatTheSecondDoes` failed before.
