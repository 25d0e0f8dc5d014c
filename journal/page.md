# The local page

**Problem.** In an earlier trial by a model, acting as a new user, a login took five commands, `resolve` offered a choice between two rows of stars,
and an alarm showed only in a terminal. The browser extension can neither take a passphrase nor show "local-only".

## What to build

All of this table is from that trial, and was not measured again.

| Option | Result |
|---|---|
| Bitwarden's API, for its apps | worked with seven routes, but broke with each of two later clients, keeps a second vault that `lock` cannot reach, and cannot show two values or an alarm |
| The library as WebAssembly | a whole device in 27 MB, with patches. Whoever serves the page could take the vault |
| **A page served by the command** | listed 3,000 records in 94 ms. A strict cookie went to another port of 127.0.0.1, and a token in the tab did not |

## Decisions

The options that lost here were reasoned about, not built.

- **With no daemon, the command runs one itself.** A detached one would stay unlocked unseen. It does not step in when another daemon stops,
  since a restarting service would then find its place taken. The price: the keys and the port are then in one process.
- **The browser's host knows the page by a range of ports.** Telling the daemon the port would miss another vault's page, and a save that is offered
  after the page has ended. Refusing all of 127.0.0.1 would take away real logins. The price is 4,536 ports.
- **The server proves itself too.** A tab must be able to reconnect, and another user could take the port after the command has ended.
  Each answer therefore carries a second secret, which the tab never sends.
- **The server asks for the passphrase again, not the script,** in the request that does the work. There is no state of "recently confirmed".
- **A vault is made only after three words of its paper key are typed back.** A closed tab leaves no vault whose key nobody has.
- **Fields are edited in text areas, and only changed ones are sent.** An input drops line ends, and a text area changes CRLF.
- **No framework.** One function keeps each element whose data is unchanged, so news from a peer takes neither the focus nor a revealed value.

## Search in 30,000 records

The target is 50 ms. The daemon cuts out one page of rows. `BenchmarkSearch` goes through HTTP and the socket. These are means in ms, on 20 to 32 shared cores
at a load of 20 to 120, so the rows do not compare closely. A quiet machine was not measured.

| | No words | No hit | One hit | A third match | All match |
|---|---|---|---|---|---|
| On `Search`, 100 rows (one run) | 22 | 77 | 75 | 165 | 339 |
| On `SearchPaths`, with the library's cheaper scan (one run) | 29 | 40 | 44 | 52 | 60 |
| The same, 50 rows (three runs) | 21 to 27 | 44 | 40 to 44 | 45 to 54 | 54 to 70 |

The worst request of the last row took 100 ms. In Firefox, from the input until the list is laid out, narrow searches took 36 to 43 ms and broad ones 52 to 71;
with 100 rows, 30 to 38 and 55 to 75. So halving the rows gained nothing that showed, and broad searches missed the target.

The work was then cut. Each row has three runs of 30 requests, in turn with the first row's code, on 24 cores at a load of 120 to 280:

| | No words | No hit | One hit | A third match | All, by path | All, by a field |
|---|---|---|---|---|---|---|
| Before | 25 to 36 | 49 to 55 | 51 to 63 | 60 to 68 | 68 to 80 | 69 to 92 |
| Stop at a record's first match; fold each accented letter once | 29 to 30 | 38 to 40 | 37 to 41 | 38 to 41 | 32 to 35 | 57 to 62 |
| **Also no look-up of each path's owner** | 20 | 34 to 36 | 31 to 37 | 31 to 34 | 21 to 23 | 42 to 47 |

Every mean is now under 50 ms. Single requests still took up to 87, and Firefox's share was not measured again.
Keeping the folded text was not tried: it is a second copy of every note in memory.

On a quiet machine single requests still took up to 65 ms. A search with no hit spent about 1.1 µs on each record: a third in decoding its writes and copying each about, and a quarter in folding letter by letter.
[Both were cut](large-vaults.md#less-work-for-each-record). Three runs of 30 requests, both builds at once, on six cores each at a load of 4. Means, with the slowest request of all:

| | No words | No hit | One hit | A third match | All, by path | All, by a field |
|---|---|---|---|---|---|---|
| Before | 17 (27) | 34 to 36 (39) | 34 to 36 (39) | 29 to 31 (36) | 16 to 18 (24) | 40 to 41 (48) |
| After | 15 to 17 (26) | 24 (26) | 23 to 24 (27) | 21 to 22 (28) | 17 (26) | 30 to 31 (38) |

The earlier code did not reach 65 ms in these runs either, so they show a gain of 10 ms, and not that such a request cannot recur. All hits are still copied and sorted, which is about 6 ms.

## Wrong guesses

- That a device notes only other devices' pairings. The page asked "Was this you?" about its own.
- That a removed device's sync would deliver its late edit. In the test it did not, so that edit now goes through a third device.

Ten rules were broken together on purpose, and twelve tests failed: at least one for each.

## Each defence, and against whom

| Against | Rule |
|---|---|
| other users | the address holds a one-time code, which reaches the browser in a private file. The tab swaps it for a token |
| other programs on 127.0.0.1 | there is no cookie. Each run takes a random port. A tab whose server has gone does not talk to a program that takes its port |
| other sites | only POSTs from the page itself are served, under the host name `127.0.0.1`. The page cannot be framed |
| hostile text in a record | it is never read as HTML. The page runs only its own scripts, and reaches only its own server. Attachments are saved, never shown |
| somebody at your unlocked screen | pairing, removing, approving, confirming, new keys, exporting and changing servers ask for the passphrase again |
| traces | the tab gets a secret only when you show or copy it. Nothing is cached, and no record's name is in an address or a title |
| the extension saving your passphrase | its host refuses `http://127.0.0.1` on ports 61000 to 65535, which are the page's |

**Editing.** Only the fields that you change are saved. If another device has changed one meanwhile, both values stay, as a conflict.
Renaming, attaching, removing an attachment and erasing are refused if the record changes while they ask. A single line is saved without line ends.
