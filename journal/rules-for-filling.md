# A record's own rules for filling

**Decision.** A rule is a field of the record. `site.Rules.Allow` alone reads them, inside `Logins`, which every client calls. What cannot be kept exactly is read strictly, and `import` names the record.

**The problem.** An earlier study by a model imported logins that Bitwarden was told never to fill, or to fill at one page, and that KeePassXC hid. All were offered to the whole host, and the extension fills a lone login without showing its name.
The importers had dropped those settings or stored them as text. The browser's host also cut a page's address down to its site before asking, so no rule about a path could have worked.

## Where to keep them

None of the others was built.

| Option | Why not |
|---|---|
| **Fields** (chosen) | They merge, conflict, have a history, move and are exported with no new code, and `set`, `show` and the page reach them. The price: some names are reserved, so an imported custom field of such a name becomes `custom NAME` |
| Keys of their own | Each of those paths needs code, and so does each client's editor |
| Inside the address, as `exact:https://...` | It cannot come apart from its address, but breaks every script that reads `url` |
| A warning alone | The login is still filled in |

A pattern has a field apart from the addresses. With `url match: pattern`, an owner who then typed a plain address would have made its dots wildcards.

## What the products do

Read in their source: Bitwarden's clients, KeePassXC, Proton Pass's web client, Kee, KeePassDX and KeePassium. Strongbox's exclusion is from its own note on it. Its further addresses, those of Keepass2Android and KeePassium, and 1Password's modes are from other programs that read those files. No product was run, and the test files were written by a model.

| There | Here | Why |
|---|---|---|
| Bitwarden's `never` | that address fits nothing | It is no veto there: people use it for a link to open, beside a second address on the same host |
| Proton Pass's `never` vetoes one page; KeePassXC's `Deny` one host; Kee's, any page whose address is a part of the blocked one | one veto: that host, at or under that path | One rule covers the first two. Kee's would also withhold the login from pages above the blocked one, which looks unintended, and is not kept |
| A regular expression, anywhere in the address | the same, unless it would match on another domain too | `bank\.example` matches `https://bank.example.stranger.test` and `https://stranger.test/?bank.example`. Anchoring it would lose most real patterns. `notbank.example` still matches, as it did there |
| A prefix, as text | the same site, and then a prefix | As text, `https://bank.example` begins `https://bank.example.stranger.test` |
| Bitwarden's re-prompt | `never` | Keystead has no prompt for one record, and a click is weaker than a password |
| A group that is hidden from searches | `never` | KeePassium leaves it out of AutoFill, and KeePassXC's present extension does not. The file does not say which the owner used |
| Auto-type turned off | `never`, only if KeePassium wrote the file | It calls that switch AutoFill. Elsewhere it is about keystrokes |
| The whole registrable domain, the default of most | the host and its subdomains | [The strict default](site-matching.md) stays |

Only HTTP's own login, or only forms, needs the caller to say which asks. So there is `HTTPLogins`. A flag on the answer would have left each client to get it right.

## Earlier imports

0.7.0 stored `expires`, `never fill on`, Kee's and KeePassHttp's JSON, and wildcards in a path. These are obeyed where they withhold a login. Its `fill on pattern` is not, since it mixed Proton Pass's wildcards with regular expressions.
What it dropped comes with [a second import](a-later-export.md).

## Wrong guesses

- Passing the whole address was not enough. By reasoning, if the extension sends less of it with an update, the record is not found, and the password is saved anew for the whole host. An update now asks with the address that the page was given.
- The first version took the time for `expires` from the vault's options, which a `Reader` lacks, and so panicked there. An existing test caught it, after it had been merged.
- An export that KeePassXC has saved again no longer counts as ours, so its rules would have become custom fields. They are written with the prefix `keystead:`.
