# Imports and exports left parts of logins out, unnamed

State: fixed

**Found by** model testers, with the real programs, KeePassXC, and the samples in Bitwarden's SDK.

| How it showed | Cause | Fix |
|---|---|---|
| An export or a move set a password apart as another site's, and said nothing | Only conflicts were named | Both name every such record |
| The autofill copy lacked a login whose `category` read as a card | It went by the kind | A record with an address is a login |
| That copy, and git, had no name where that was in `email`. A pattern was dropped | The browser's fallback was its own | Both use it, and a pattern is named |
| That copy had an unused generated password as a login | No app knows the draft's rule | It is left out, and named |
| KDBX hid `url3` from KeePassXC if there was no `url2` | The loop stopped at the first gap | Each address keeps its number |
| Keystead's own `csv-exact` was read as Safari's, and changed records | The column that tells it was optional | It is always written |
| A CXF item with two logins gave one the other's codes | One record took all | Each login has a record, and a code goes by its user name |
| CXF with no header was refused. 1Password's had no codes, and dates of 2056 | They were not known | They are read. A date in the future is named, and makes no later file an older one |
| `192.168.1.1` and a prefix that ends in a host stopped being filled in | Other products ignore the scheme | They are named |
| `expires` took `2020-01-02` and ignored it | Any other text was a note | A login with an address refuses it |

**Tests.** `cxf_logins_test.go`, `TestAnAutofillCopyHasNothingThatARuleLimits`, `TestAnAddressAfterAGapIsWhereKeePassLooksForIt` and the transcript `no_wrong_secret`. The testers' scripts failed on 0.8.0.

**Cost.** `csv-exact` always has a seventh column.
