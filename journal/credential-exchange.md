# Reading the Credential Exchange Format

**The problem.** Phones' password managers now export by the FIDO Alliance's CXF, which is the only way that their passkeys leave them. `import` refused it.

**Sources.** Only the first pages of the standard could be had. The members' names and types are from Bitwarden's library for the format, which repeats the standard's rules beside each, and the header was compared with other programs' writers. No file from a phone was at hand, so the fixture is written by a model.

These were decided by reasoning, and only the chosen side was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to decode | the importer's own objects, in which what is unread becomes a field | Typed structs: a type of credential that is added later would be dropped unseen |
| The product, for a second import | `CXF` and the exporter's ID | One name for the format: two programs may give different items one ID |
| An item's ID | its account's and its own | Its own alone: another account's item could then update it. If a program draws new IDs for each export, a changed item comes twice, which loses nothing |
| Two logins in one item | the second goes in `username2` and `password2` | Filling the first's gaps: one's name would go with the other's password |
| Two passkeys in one item | a record for each | JSON for the second: it could not sign in |
| Attachments | named in a warning | The exchange protocol carries them, encrypted, from app to app. That needs a native app |
| Drafts, and version 2 | refused by name | Their members differ |

A passkey's secrets for PRF are kept in `passkey details` and not used, and a warning counts them.

`FuzzCXF` fixes the header, so that each input that is JSON reaches the reader. It ran for 60 s, 846,000 inputs, with no find.
