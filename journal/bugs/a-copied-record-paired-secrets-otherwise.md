# A follower, a move or an undone purge gave a secret to another site or account

State: fixed

**Found by** a model tester, with the real programs and a random test of the library.

**How it showed.** After `join --follow` and `held accept`, a forum was given the bank's password, the follower's own site was given nothing, and git was given an expired token. After `paper-key replace` or `undo --paper`, one account of a conflict had the other's password.

**Cause.** The copies lost the parents that say what each secret was saved with.

**Fix.** [A note keeps those](../copies-keep-their-sight.md). A follower's copy also keeps the flag of its import.

**Test.** `TestCopiesOfALoginPairAsTheOriginalsDo`, which failed for all three.

**Cost.** One more change, of about 32 bytes for each copied one, in a record that several devices have edited.

## Two more of that tester's

- **An update of one account's password dropped the other account of the conflict.** It is now saved as a new login, as it was where the sides were of two sites. Test: `TestAnUpdateOfOneAccountInAConflictKeepsTheOther`.
- **`never fill on` a repository did not hold for its remote, which ends in `.git`.** Both spellings now count. Test: two rows of `TestRules`.
