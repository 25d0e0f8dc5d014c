# Which site gets a login

**Decision.** Package `site` alone decides, and `Logins` finds the records through an index by host that the first lookup builds.

**The problem.** The manual told apps to fill in logins with `Search`. A model that wrote such an app found that `bank.example` was offered the login of `firstbank.example`, and `www.firstbank.example` nothing.
In an earlier trial by a model, of a browser host, `Search` also matched notes and missed a name that was saved in Unicode and asked for in Punycode.

## The rules

| Rule | Other options, and why not |
|---|---|
| The saved host, or a subdomain of it | The whole registrable domain would find a login saved for `www.` on the bare name, but also gives the login of `mail.example.com` to `blog.example.com`. A missed login costs a second address in `url2`; a wrong one costs the password |
| Never across a public suffix | Without the list, a login for `github.io` or `amazonaws.com` goes to strangers. The list is that of `x/net`, so it ages with the release |
| The same port; no scheme means https; http may go to https, and never the reverse | Demanding one scheme would lose each login whose site has since moved to https |
| Other schemes need the same user and host | An Android app's name runs the other way, so `evil.com.bank` is no part of `com.bank`; and the user is the hash of its certificate |
| The address is cut by hand | `net/url` refuses a path with a stray `%`, which browsers send, and does not end a host at `\`. The fuzz test holds the two to the same host wherever both read a plain one |
| `Logins` returns whole records | With paths alone, a record could change its address between the lookup and `Get` |

The git helper keeps its own, stricter match: one scheme, host and port, and a repository's path.

## Sibling hosts

Bitwarden fills in across a registrable domain, so its users' logins are saved for whichever host they first met. In a trial by a model, 5 of 5 such logins got nothing after an import. These options were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| Import Bitwarden's default as a wider rule | The login of `mail.example.com` would again go to `blog.example.com` unasked |
| Treat only `www.` as the bare name | It leaves `login.` and `accounts.` |
| Always list the siblings | A second entry ends filling at one click, for every site that has its own login too |
| List them, marked, only for a form that has no login | Chosen. `SiblingLogins` is a call of its own, so no present caller of `Logins` gets them by accident |

A sibling is judged as the page would be at that host, so the rules for conflicts and split logins hold unchanged. A record that narrows any address is left out, and HTTP's own login gets none. A sibling cannot update the record.
The look-up goes through the index's hosts, and only for a form that found nothing. It was not timed.

Reading the extension's source showed two things that my first version had missed. With one setting it fills in, unasked, the UUID that was last chosen in the tab, so a click at `www.` would have counted at any sibling. A sibling's UUID now depends on the page's site; the test for that failed first.
And it hides the notice at the head of the list if a login has no user name. It still counts two entries and fills in nothing, which the test in Firefox holds.

## Speed

With 30,000 records, on a 32-core AMD EPYC virtual machine that other work kept busy (`go test . -run - -bench Logins`, five runs):

| | One lookup |
|---|---|
| A scan of all records, as `Search` does (one run) | 41 ms |
| The index: the first lookup after an unlock, which builds it | 91 to 122 ms |
| The index: later lookups (four runs) | 21 to 28 µs |

A browser asks on every page with a form, and a scan holds the vault's lock, so the index won. It follows each change where the index of paths does.
Building it at every unlock was not tried: each command would pay for what only filling needs.

The price falls on a process that looks up once, such as a phone's extension, for which a scan would be quicker. I guessed that Punycode was the cost of building. The profile gave it an eighth; the rest is reading each record and filling two maps.
The example's extension, with 3,000 records, peaked at 29 MB in one run, where the manual had 23 MB for `Get`; the two were not measured side by side.
