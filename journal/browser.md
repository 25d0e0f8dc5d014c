# Filling in a browser

**Decision.** `keystead browser host` speaks the protocol of the KeePassXC-Browser extension, which is used unchanged. It is a process of its own, started by
the browser, and a guest of the daemon: it never opens the vault and has no passphrase.

**The problem.** When a model tried Keystead as a new user would, logging in to one site took five commands.

## Which client

The first four rows are from an earlier trial by a model, with throwaway prototypes. Only the first was run again.

| Option | What was seen | Verdict |
|---|---|---|
| A host for KeePassXC-Browser | 460 lines and no new module filled, saved and gave codes, in Firefox and Chromium. The host alone picks the site's logins, and can take them back at a lock | Chosen. With every rule below it is about three times that |
| Bitwarden's server API | Seven routes served its command-line client, but replies that suited one release broke each of two later ones. It needs HTTPS on loopback. The client keeps a whole second vault, and gave out passwords after the server had gone; changing a user name sent the old password back | Lost: `lock`, removal and conflicts cannot reach it |
| Keystead as WebAssembly in a page | With about 40 patched lines and files in memory, a page paired and synced. 27 MB (5.2 with Brotli), 154 MiB of memory, 0.8 s to unlock | Lost: whoever serves the page can take the vault, a browser may evict its storage, and it fills no other page |
| The Secret Service; Android | 50 lines served `secret-tool`, but it would displace the desktop's keyring and let every program read everything. No Android toolchain was at hand | Lost |
| An extension of our own | Not tried | It could show warnings and alarms, but finding a page's fields is the larger part of the work, and each store must sign it |

The extension is under the GPL. Its source was read to learn how it behaves, and none of it is here.

## Working round a client that cannot warn

| Problem | Chosen | Others, and why not |
|---|---|---|
| An update must not overwrite an edit that its page did not see | An entry's UUID is a hash of the record's version, and the update is based on that version | With the record's ID as the UUID, any later lookup, as in another tab, moves the base on, and the edit is overwritten. A test shows it |
| A lone login is filled on one click, with its name unseen | A doubt adds a first line that fills nothing, so a list opens | One entry for each side of a conflict is not enough: a held edit has one value, and with its list turned off the extension takes the first. Giving nothing would lock the owner out of a site just when a device is lost |
| A code is asked for later, by UUID alone | Look the page up again, and refuse if a doubt has arisen | A remembered key would outlast a lock, and an edit |
| Browsing would keep the vault unlocked | Any operation can be run as a peek, which is no use | A second lookup operation would serve only this client. Counting lookups that find a login would let a page that reloads itself hold the vault open; the price is that filling is no use either |
| The extension matches replies by action, and takes a refusal for the answer to all | Three kinds are answered at once, and the rest in order by one worker. Two clicks on Connect share one request | A goroutine for each request would reorder replies |
| A manifest has no arguments | A script beside it names the program and the folder | Guessing from the browser's arguments would serve only the default folder. The script also tells `doctor` that a manifest was ours |

## Speed

With 30,000 records, from the request to the opened reply, on a 32-core AMD EPYC virtual machine with a load of about 50. The target was 10 ms.

| | Before | After | The change |
|---|---|---|---|
| The first lookup after an unlock (five runs) | 183 to 254 ms | 1.2 to 1.5 ms | A daemon's unlock merges the records and indexes the sites before it returns, which takes it from 4-9 ms to 257-341 ms, beside the passphrase's hash |
| A login with a conflict | 15.6 ms (mean of 20) | 1.1 to 1.4 ms (three means of 50) | `ConflictsAt` reads one record, where `Conflicts` went through all |
| Any other | | 1.2 to 1.3 ms | It dials the daemon each time, and asks for the status too |

Indexing only when a browser is connected would spare other daemons that time, but one that starts later would wait. When the daemon merges anew, as after a change of membership,
the host asks for the index at once; a lookup in that quarter of a second still waits for it.

## Wrong guesses

- From the extension's source I took it that a lock reaches only the front tab, and had the host repeat the notice each second. With that switched off, a tab behind forgot its login all the same:
  another path clears them all. The repeats went, and the test stayed.
- I took any 32 bytes for a key. The fuzz test's first seed was all zeros, at which `box.Precompute` panics.

## Checks

A script of 33 checks from the earlier trial passed with Debian's extension 1.8.4 in Firefox, and with 1.10.5.1 in Firefox and in Chromium.
The project's own test drives Firefox from Go, by WebDriver BiDi over the WebSocket library that the product has, so it needs no Node.

## What is saved

- A new login becomes `web/HOST/USER`, with a number if that is taken. The extension's default group replaces `web`. Only the scheme, host and port of the address are kept.
- An update changes the name or the password of the version that the page was given. If that value has been edited since, both stay, as a conflict. Updating a login whose conflict was listed settles it.
- If that record has since been deleted or archived, or is not for the form's site, the update is saved as a new login.
- The extension cannot show that an edit is local-only, or an alarm: `keystead status` does.

Approvals are hashes in `browsers.json`, in the device's folder. They are for one vault and are not synced; a folder that is put back brings back its list.

## A lookup in a large vault

With 30,000 records a lookup takes 1.1 to 1.5 ms, also the first after an unlock; the slowest of 600 took 4.9 ms. For that, `unlock` takes about 0.27 s longer.
Measured with `go test ./internal/app/browser -run - -bench Lookup -benchtime 50x -count 3`, on a busy 32-core AMD EPYC virtual machine.
