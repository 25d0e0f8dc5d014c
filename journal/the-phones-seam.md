# The phone's seam

## The problem

No phone can run Keystead, and the way there is the same Go core as WebAssembly. The library did not even compile for that. An earlier study by a model counted why:
the root and `device` called 73 functions of `host/store` in 135 places, and 19 of `host/paths`. bbolt has no port, `flock` does not exist, and a relay answered 403 to a page of another origin.

Another such study ran a prototype in three engines, on a patched copy of bbolt over a shim for files. It paired in about a second. But bbolt's map became a copy of the file,
so 100 MiB of attachments took 337 MiB of Go's memory and 1.4 s to open. Its shim once made two files of one name, which failed 4 of 25 pairings. I did not measure either study again.

## Where to cut

| Option | Verdict |
|---|---|
| Under bbolt, with a shim for files | The prototype. It needs a patched copy, keeps every attachment in memory, and the shim is storage code with no tests |
| At `kv.Disk` and `Commit`, with a second driver | Pairing again, moves, salvage and the guarding of old keys would be written twice, and those are where the losses have been. Not built |
| Build tags that swap the type `store.Store` | No interface to pay for, but the second store could then run only in a browser. Not built |
| **Interfaces under the driver** | Chosen. The driver still says *when* to salvage, seal or scrub, and a storage says *how* |

`Store` is wide, at 32 methods. Thirteen are housekeeping that only bbolt needs, and the second store answers them with nothing. Hiding those inside `Commit` would have moved the moments at which
the first store folds its tail, which were tuned. What both need moved into `host/storage`: checksums, mending, the tally, frozen views, the names of kept files and the reserve.

`Links` is thinner than it looks. Both platforms use `paths.Manager`, and the browser's only turns off all but WebSockets. Its types still come from `paths` and `direct`, so QUIC is still linked.

The order of a step is untouched, since `Core.Step` is: commit, send, and then the second copy of the head.

### What an edit pays

`BenchmarkEdit` at the commits before and after, alternately, seven runs of 1,000 edits with no flushes. The machine's load was near 200 on 32 cores, so the times show only that any difference is below the noise.

| | Before | After |
|---|---|---|
| Saved: allocations; bytes | 234; 22,514 | 234; 22,517 |
| Saved: median (range), µs | 200 (154 to 269) | 211 (176 to 257) |
| Synced over a direct link: allocations | 674 to 677 | 672 to 676 |
| Synced: median (range), µs | 1,139 (1,029 to 1,238) | 1,070 (941 to 1,124) |

## The second store

`kv.Disk` is synchronous and IndexedDB is not. That needed no trick: a goroutine waits on a channel, and Go gives the thread back to the browser. The price is that nothing may call the vault from within a `js.Func`.

| Choice | Instead of | Why |
|---|---|---|
| All but chunks in memory | a transaction for each read | The core reads bodies one by one, and each would wait for the browser's other process. I did not time that. Memory now follows the unerased history |
| A stub with each chunk's size | listing the chunks | IndexedDB gives no value's size without the value, and every start asks for all sizes |
| One database, with stores under random prefixes and a catalog | a database for each store | Databases cannot be renamed, or changed together. Here a move is one transaction, where files need three folders and a step to finish it |
| Two copies of the catalog | one | One bad value would otherwise hide an intact vault |
| Each commit checks the head | trusting the Web Lock | It is also how a cleared site shows: the browser quietly makes an empty database at the next connection |
| Writes are asked for inside a request's event | inside the caller's goroutine | A transaction commits by itself once the thread is given back. Inside an event that cannot happen half way |
| Any failure after that but the quota is `ErrMaybeSaved` | believing "abort" | An engine that has lost its database's process may have lost only the answer |
| No scrub | copying the store | A copy would not reach the browser's old pages either. The spec says what may linger |
| Marks in a second database | `localStorage`, or OPFS | A worker has no `localStorage`, and the study found no OPFS handles in WebKitGTK. All of them share the site's fate anyway |

The WebSocket library has a wrapper for browsers, which the prototype used. Reading it, I found that it closes with codes that browsers refuse, that its handler of errors takes a lock which `Close` holds while it waits for an event,
and that it may drop messages which came before the end. I provoked none of these, and wrote a small one over `net.Pipe`.

## Testing it

One suite runs on files, on a map in memory, and on IndexedDB in Chromium and Firefox. It lives a folder's whole life, and opens a copy at each write: 28 points with files, and 62 with transactions. It then fails each of those writes in turn.
With files it cannot reach bbolt's own flushes, which that store's older tests cover. A copy is what a kill would leave. No power is cut, and no whole browser is killed: only its worker, three times in each run.

As a trial I also put the second store under all of `test/`, on a backend that logs to a file so that folders could be copied. 361 of 496 tests passed. I read the first failure of each of the rest.
Nearly all open a stored folder of an earlier release, or look into or damage the first store's files. Two failed in code that is no store's, and passed once that had changed. One timed out, which I did not trace.

| Measured in a worker, at a load near 300 | Chromium | Firefox |
|---|---|---|
| A save: median; p99, in two runs of 1,000 | 18 and 24 ms; 62 and 84 | 12 and 14 ms; 52 and 62 |
| Opening 3,000 records, 1,000 of them saved singly, four runs | 655 to 921 ms | 229 to 321 ms |
| Go's memory after that and a first read, with a cheap passphrase | 8 MiB | 8 MiB |
| Opening with 100 MiB of attachments | 2 to 4 MiB | the same |
| Reading them all; attaching them | to 10 MiB; to 23 | the same |

The rise in attaching is the library's batch of 4 MiB, a few times over. A save is five transactions, and four of them are the marks'. Keeping those in memory would spare two. That is not done.

### From outside

Another model then drove the library in both browsers, with a cheap passphrase, paired with a native peer through the real relay and mailbox. It checked each confirmed save and attachment against its own record. That harness is not kept.

| Trial | Chromium; Firefox | Result |
|---|---|---|
| SIGKILL of the whole browser while it saves or attaches 5 MiB, half of them just as one is confirmed | 16; 16 | Each had 156 confirmed saves and 7 or 8 attachments. None was lost, there was no alarm, and the peer ended with all |
| SIGKILL within 1.5 s of connecting, with edits and 5 MiB to fetch | 10; 10 | No alarm. One more sync brought all 100 records and 10 attachments |
| A second real tab | 1; 1 | `in-use`, and a reader works. It opens once the first has closed, or has left the page in mid-save, with all that was confirmed |
| The site cleared while idle; its database deleted in mid-save; only the marks' deleted | 1 each | `replaced`, and pairing again works; the same; no alarm |
| The site cleared in mid-save | 7; 5, and 20; 20 after the fix | [A stall, and a wrong code](bugs/a-cleared-site-stalls-a-save-for-a-minute.md) |
| One file of the profile deleted, or given a wrong bit | 2 and 1; none | [A deleted one locked the vault](bugs/one-lost-file-of-chromium-locks-the-vault.md). The bit was mended |

For the native programs, 25 trials of a bad bit or sector gave 18 salvages and 7 with no effect, and no silent wrong answer. 15 black-box cases of damaged stores, copies, full disks and mailboxes passed.
It also found that `go test` gave a cached pass after a change to a file for js alone, so the runner now reads the program's folders. Still not tried: a power cut, WebKit, `wss://`, and a kill during pairing or a move.

### Wrong guesses

- **That `estimate()` tells the room.** With a quota of 16 MiB, Chromium went on saying that 10 GiB were free, and refused the 64th chunk. Firefox counted down to 592 bytes. Both refused cleanly, which the study had not managed to test.
- **That a program's output ends with its exit.** A timer that fired afterwards threw, and failed two runs that had passed. The runner now closes the worker.
- **That a store which is gone is damaged.** A reader holds no lock, so a pairing can replace the store between its two reads. I found that by reading, and it now says `ErrChanged`.

## Size

A program that uses every method of `Vault`, with no page: **35.8 MB, 8.4 with gzip and 6.7 with Brotli at quality 9.** Of that, 14.0 MB are data, which I did not divide, and 21.7 are code.

| Code that a phone does not need | MB | Deflated |
|---|--:|--:|
| QUIC | 1.3 | 0.30 |
| `net/http`, for pushes, lists and proxies, which `fetch` could serve | 1.1 | 0.26 |
| `net`, with its resolver | 0.5 | 0.12 |
| Direct links, mDNS and datagrams | 0.5 | 0.13 |
| Data of earlier releases, some of which a paired vault may still hold | 0.4 | 0.11 |

That is a sixth of the code. `vault` alone is 5.8 MB, and TLS with its certificates 1.4. So dropping all of the above may not be enough to reach 5.5 MB.
