# A later export left a dead password in silence, or gave one site another's

State: fixed

**Found by** a model, with the real programs, before any release had the code. Each story has three steps or more; those of two held.

| How it showed | Cause | Fix |
|---|---|---|
| After `undo` of an update, the same file was "already in the vault", and `get` gave the dead password with no word | The undone write was still the one to compare with, so the undo passed for the owner's edit | An import that an undo has replaced does not count. The value comes as a conflict, since the record has had it |
| An item's pattern moved to another site, and the owner kept the old one. The next export updated the password, which the old site then got | Only addresses were compared, each with the field of its name | If the two share no site or pattern, all is a conflict |
| During such a conflict, or one over a rule, the file's password was offered wherever ours was | Only addresses said what a value was saved for | The file's values are offered only where its own addresses and rules allow |
| The owner took the file's new site. In the next conflict over the password, git, the browser and `export` had only the file's, though `get` gave ours | Ours counted as saved for the old site once the rival that repeated it was replaced | Such a repeat goes on counting, and a rival displaces no value that has moved with the record |
| While the file's new site was in conflict, our own site got no password, and `export` had it only as `other site: password`, if the history had been purged | Nothing showed any more which site it was saved for | An import's address disputes no value that was saved before it came |
| The owner changed a password in both products. `resolve --keep imported` then made current a dead one, from an export in between | An export that agreed with ours left the earlier conflict standing | It ends that conflict |
| A login that was archived in the old product went on being filled in, with no word | Archiving was ignored | It is listed with what has gone |
| An item had two records, and the one with the dead password was never named | 0.7.0 made a twin of each changed item, and so do devices that import a renamed item while apart | The other record is listed with what has gone |
| After `purge --history`, the same CSV file brought the purged password back as a conflict. So did the same file of any kind for a record of 0.7.0 | With no date from an earlier import, every difference was a conflict | A value that no date shows to be later than the purge is left out and named |

The last has a price: if a password was changed in both products and purged here, a CSV file's new one is only named. Nothing that may outlast a purge can tell it from the purged one.

**A second reading of the last, by another model.** The design says both that any other difference is a conflict, and that what was deleted here stays deleted. The same CSV file and one with a new password leave the device
nothing to tell them by, so one of the two must give way. The rule stays, since ours remains current, the warning names the field, and the file still has the value. But it is a trade, and no proved limit, since the import could ask:

- The price is not paid once. No later CSV file can bring that field, and an owner who overlooks the warning and deletes the file loses the new password.
- It covers only a field that the record still has. One that was removed and purged comes back with the same file, as a conflict.

Both are now [an open bug](an-import-cannot-tell-a-purged-password-from-a-new-one.md), with tests.

Ending a conflict first withheld our password from our own site, if the file still had another. Random stories on the real programs showed that. The file's side is now written anew in that case.

Also, KeePassXC matches a further address with `*` only in its query by host and path. The import had made that a match by domain, and now makes it a pattern.

**Tests.** `internal/vault/records/transfer/again_test.go`, and the transcript `fill_rules.txt`.
