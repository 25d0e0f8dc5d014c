# A copy for a phone's autofill

**Problem.** Only a native app can fill in logins on an iPhone, and Keystead has none. KeePass apps do, from a KDBX file. A plain export serves them badly, as earlier trials by a model found:
its entries get new UUIDs each time, it carries every attachment and old password, and its Argon2id takes 64 MiB. Public reports put iOS's limit for autofill near 120 MB, and Bitwarden warns above 48 MiB. None of that was measured here.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The key's cost | 32 MiB and 6 passes | 3 passes would halve a guess's work for no gain in memory |
| An entry's UUID | A hash of the record's ID | A hash of the path changes at a rename, and passes to another login that takes the name |
| The source | `Vault.ExportLogins` | `ExportPartial` has no IDs, reads every attachment, and fails or doubts over one that has not come. `Get` does not keep apart the values that a rebuilt record has for another site |
| A rule that narrows an address | The address is left out, and the login too if none is left | KeePassXC's "hide from the browser" means nothing to other apps. With only its address gone, an app may still offer a login by its title |
| `never fill on` | The login is left out | Whether an app would count the blocked host as the same site depends on the app |
| A conflict in a login's fields | It is left out | The shown address can be one device's and the shown password the other's. Keystead pairs them up again for each page; a file cannot |
| Notes and other fields | Left out | They hold recovery codes, and no lock reaches this file |
| Edits in the copy | Never read back | That would be a second protocol of sync, with a file that no device signs |

The price of caution is that an owner who has set "this host alone" on many logins must copy those from the web app. A warning names each.

The transcript `autofill_copy.txt` has KeePassXC 2.7.4 read the cost, the values and one UUID from two devices' copies, across a rename. No phone's app has opened one.
