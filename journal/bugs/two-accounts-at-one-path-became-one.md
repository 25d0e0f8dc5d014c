# Two accounts, or a card and a login, at one path became one record

State: fixed

**Found by** a model tester, in the page.

**How it showed.** Two devices each made a login "Google", for different accounts. User name and password were then separate conflicts, so one account could end with the other's password. A card swallowed a login of its name.

**Cause.** A new record's family followed from its path alone.

**Fix.** It [follows from the user name and the kind too](../items-kept-whole.md#twins). Others meet as `Google` and `Google~ID`. A form that saw no record saves another account beside one that has come meanwhile. Stored records do not change.

**Test.** `TestOnePathIsOneRecordOnlyForOneUserAndKind`.

**Cost.** One account that is saved with its name on one device, and without on another, is two records.
