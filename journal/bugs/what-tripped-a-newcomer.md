# Five small things that tripped a newcomer

State: fixed

**Found by** a model tester, with the real programs, in and after [a trial](../first-hour.md). None lost anything. Each test failed before its fix.

| How it showed | Cause and fix | Test |
|---|---|---|
| On a new machine `recover` took the paper key and a passphrase, and then advised `init` | It now looks for the folder first, and names `--backup` | `newcomer.txt` |
| `get twitter` offered two records that mention the word before `twitter.com`. Nine would have hidden it | They were in order of path. Those whose path has the word now come first | `TestANearMissOffersPathsBeforeMentions` |
| The columns of `ls` began anew after each record with no user name | `text/tabwriter` ends a column at a short row. Widths are now the whole table's | `TestAShortRowLeavesATableAligned` |
| `add --totp` refused a key from a file with a byte order mark | The mark is dropped, as `set` does | `newcomer.txt` |
| `ssh-agent add` found no key in such an attachment | the same | `TestAKeyIsReadAsWindowsSavesIt` |
