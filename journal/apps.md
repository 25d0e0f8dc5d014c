# What does an app need of the library?

**Decision.** A `mobile` package passes JSON and holds no logic. A keystore can protect both of a device's keys. A second process reads
a snapshot with no lock. The pairing code names its servers. [docs/develop/apps.md](../docs/develop/apps.md) says how to use them.

## The problem
gobind skipped `Open`, `Put`, `Get`, `Sync` and most of the rest, since it passes no context, map, slice or channel. An autofill extension
could neither open a vault that the app held, nor afford Argon2id's 64 MiB. Pairing needed a file copied by hand.

## The face
| Option | Why not |
|---|---|
| A class for each type, and a list class for each list | about thirty copies of the library's types, which would drift, and a call across the boundary for each field |
| One `Call(name, json)` | no names or arguments for a compiler to check |
| **The library's methods, with JSON for compound values** | the app decodes JSON; the keys are those that the command already promises |

A test lists the library's methods and fails if one is missing. It caught one that was added within minutes.

The generated Java needs only two things of Android, a log function and an empty class. With stand-ins for those, the real JNI glue runs
on a desktop JVM, callbacks included, so CI runs that and not a C face of our own.

## The second reader
| Option | Why not |
|---|---|
| Ask the app over a socket | the app is usually suspended or not running |
| Take turns with the folder's lock | a suspended holder blocks the other for good |
| Copy the file | attachments make it gigabytes |
| The app exports a cache for autofill | a second copy of every password, which is stale after each locked wake |
| **Read with no lock, then check that no transaction has come since** | it starts again if one has. bbolt never overwrites the pages of its latest transaction, so an unchanged number proves a whole read |

bbolt locks its file against readers too. The writer now turns that lock into a shared one, which still keeps out a second writer, and the
reader lets go of its own at once.

The first version copied the small tables and read chunks on demand. Against a writer that purged often it failed in nearly every run: the
checkpoint's chunks were erased between the opening and the first `Get`. Unlocking now merges the records at once, and starts again if a chunk has gone.

## The keystore
Wrapping the whole identity would also stop a copy's holder from guessing the passphrase. But a phone that is restored from a backup
has lost its keystore, and its local-only edits would go too. So only the link key is wrapped, and `Join` and `Recover` load without it. Such a store
refuses every write but a new identity, since anything signed with a missing key would ruin its chain.

A keystore may return garbage without an error, so the wrapped bytes include a check, and a key is unwrapped once before its plain copy is erased.
`Open` first ignored a failure there, as it does a full disk, and left the key unwrapped in silence. A test found that.

## The code
A server is an address and a key of 32 bytes, which is 20 words for the key alone. So the servers follow the words in base64, for scanning or pasting,
and the words alone work as before. Four servers outlast one dead relay and one dead mailbox, in about 400 bytes: a QR code that fits a terminal.

## What autofill costs

With 30,000 records the first lookup after an unlock builds an index, in about 0.1 s, and later ones take under 0.1 ms (`go test . -run - -bench Logins`, on a busy AMD EPYC virtual machine).

`OpenReader` reads the vault from a second process, whether or not the app has it open. It writes nothing and never makes
the app wait. It shows one moment, so open another for each request. With 3,000 records and 9,000 changes, the example's
whole process peaked at 29 MB on Linux (`go test -v ./examples/phone -run Memory`). A passphrase would add 64 MiB.
