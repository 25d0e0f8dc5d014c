# The web app's size and speed

## The problem

[The web app](the-web-app.md) missed its targets for the download, a start and a pairing, and two had not been measured. Its author thought that 5.5 MB was out of reach of small steps.

Times are with 3,000 records, by `go test ./test/browser -v -run Measure -measure -slow -away 150ms -parallel 1`. "Slow" is a quarter of four cores. The machine's load was 40 to 80, and one start can take twice as long as the next,
so **only the sizes are exact.** Times are the median (worst) of three to ten; pairing ran once.

| | Before | Now | Target |
|---|---|---|---|
| Download of a release, MB | 8.4 | 5.7 | 5.5 |
| Start to a password by key, Chromium not slowed, side by side, s | 1.9 (2.3) | 1.5 (2.6) | |
| The same, slow: Chromium; Firefox | 4.5 (6.5); 5.7 (5.9) | not measured; 3.5 (4.4)* | 2 |
| Pairing, slow: Chromium; Firefox | 7.5; 5.7, on loopback | 6.9*; 5.3*, 150 ms away | 4 |
| A missed edit from a cold dial, slow and 150 ms away | not measured | 1.6 (1.9)*; 1.5 (1.8)* | 1 |
| Go's memory by key; by passphrase, MiB | 30; 90 | 30; 89 | 60; 130 |
| WebKit's page process over an empty page, by key, MiB | not measured | 245 (247); at its peak 270 (290) | 200 |

\* With the change under "A wrong guess", which was then taken back. It made Firefox's start a fifth shorter, and Chromium's a third longer: 5.6 s (7.9) when slow.

**Only Go's memory meets its target.** A passphrase adds about 60 MiB in WebKit.

## The download

The program was 25.7 MB of code and 17.9 of data, or 4.6 and 3.8 packed. The runtime's tables of functions were 1.6 of the latter.

| Step, each on top of the last; Brotli at 9 | MB |
|---|---|
| Before | 8.43 |
| A constant guards QUIC, HTTP and the resolver, none of which ever worked in a browser | 7.60 |
| No inlining in our packages, but for five that read the records | 6.87 |
| Nor in TLS, XML and other cold libraries | 6.76 |
| Brotli at 11, which `make dist` now uses | 5.87 |
| One data segment for the linker's 100,000 | 5.70 |

With the day's other work it is 5.73, or 6.67 by a plain `make`. gzip gives 8.24, and zstd at 19, with the 8 MB window that HTTP allows it, 6.14. All three engines take Brotli.

| Lost | Why |
|---|---|
| No inlining at all | 0.4 MB less, but the first read of the records took 1.8 s for 0.9 |
| None in any of our packages | 0.1 MB less, and that read took about a fifth longer |
| `wasm-opt -Oz` | 7% smaller plain, but 3% larger packed, and another tool to install |
| The first guards, round the calls that send | They spared 0.55 MB of the 0.83. `CloseIdleConnections` alone links all of HTTP's client |

What stands in the way is 0.4 MB of Asian character sets, which the QR library imports and cannot do without, and 0.3 of word lists for judging passphrases. I kept the decoder, since no real camera has tried any other.
A test holds the plain size, and names functions that must not be linked.

## A start

Where a slow start went before, in seconds, from the quietest run:

| | Chromium | Firefox |
|---|---|---|
| The page starts the worker | 0.6 | 1.0 |
| Reading and compiling the program | 0.9 | 3.5 |
| Go's packages initialise | 0.35 | 0.1 |
| Opening the vault | 0.5 | 0.4 |
| Unlocking, and the first read | 1.3 | 1.1 |

Firefox compiles all of it at each start, and Chromium each function at its first call. Go's own work is about 0.3 s of a whole core, and flat: loading the records is a sixth, and no function has a twentieth.
With no page and no service worker, slow Firefox loaded the program in 1.75 s before, 1.63 with the first three steps above, and 1.17 with one segment. Chromium took 0.45 for each.

So **the floor for one Go program of this size is 2.1 s in Chromium and 2.5 in Firefox:** 0.9 or 1.3 to load and initialise it, and 1.2 of Go's work. Under 2 s would take a second, small program that only reads.

**A wrong guess.** A worker that takes the program from the cache itself loads it in half the time that it needs through the service worker. I landed that, and then took it back (`lab/trials/the-worker-reads-the-cache.patch`).
Side by side and not slowed, ten starts each, Firefox showed a password after 1.65 s for 2.05, but Chromium after 2.04 for 1.50, since all that followed ran slower. I suppose that it then keeps no compiled code; I did not check.

## Pairing, and a missed edit

A profile of a pairing in Chromium has 1.8 s of work. Argon2id is 0.75 of that, and the signatures of 300 single edits 0.16. Slowed, those two alone take 3.6 s of the 4.
The passphrase's cost is to stay, and Go's compiler uses no vector instructions for WebAssembly, so I changed nothing there. It is hashed before the request leaves, so that a phone which lacks the memory is never admitted.

A cold dial needs at least four round trips, which is 0.6 s: TCP, the WebSocket, our TLS, and the read. A real `wss://` adds one. I did not profile the rest.

## Kills

A driven WebKit keeps its storage in memory, so `webdriver.PlainWebKit` runs it with no driver, and its page fetches each script from the test. It then has no service worker.
200 kills of all its processes lost none of 307 confirmed saves, and five more runs of 40 none of 248. Two runs of 100 in Firefox lost none of 868. No power was cut.
