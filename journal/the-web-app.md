# The web app

## The problem

[The seam](the-phones-seam.md) let the library run in a browser, but nothing shipped it. The page's actions called the daemon by name, and so linked bbolt, which has no port.
An earlier study by a model had run the whole daemon in a worker, over shims for files and sockets. Its figures are marked below. I did not run it again.

## Where the page meets its device

| Option | Verdict |
|---|---|
| The daemon in the worker | The study's way. It needs a socket that is none, and copies each call through CBOR |
| A service worker that answers `/api/...`, so that no script changes | Browsers end an idle one within about 30 s, which would lock the vault and drop its connections. From their documentation; not tried |
| **`page.Host`, with the daemon and `webdevice` behind it** | Chosen. Every action is written once. Locking is written twice, since the daemon's is mostly about many clients |

On the scripts' side, four small files exist twice, and the web app lays its own over the page's: `carrier.js`, `session.js`, `where.js` and `extras.js`. The worker's answers come back as a `Response`, so `api.js` reads both alike.
An extension needs its own four, and can keep `webdevice` as it is.

## How the device reaches the program

| Option | Verdict |
|---|---|
| In git | 8 MB for each change |
| Embedded if it is there | A later `go build` would embed a stale device under newer scripts |
| Built by `keystead web` | It would need Go and the sources on a NAS |
| **Embedded under a build tag that `make` sets** | Chosen. Only the Brotli form goes in, and others are made from it when asked for |

Brotli at quality 9 gives 8.29 MB, and at 11 gives 7.22 but takes 3.4 minutes of a core. So 9 is the default, and `make dist BROTLI_QUALITY=11` is for a release. gzip gives 10.5, of 42.9.
Two builds gave the same hash. They shared a build cache, so that is weak evidence, and the rest is Go's own promise.

## Smaller choices

- **Two tabs.** The study's second tab waited for the first. On a phone that one is out of sight for ever, so the tab in which the owner asks gets the vault. Sharing one worker would need `SharedWorker`, which I did not try.
- **Updates** wait for the owner or the next start, so that an open editor is not lost. The app then names its new version. That is no defence: a changed service worker can say what it likes.
- **Locking** compares clocks when the app comes back, and hides the page until it has locked, since a phone stops timers. Five minutes leave time to paste a new password into a site and return to the editor.
- **The camera's pictures** are decoded in Go, by gozxing, which adds 0.41 MB, mostly tables for Asian scripts I suppose. `BarcodeDetector` is missing from Safari and Firefox, and jsQR would be a vendored script.
- **A fingerprint** seals the library's unlock key under WebAuthn's PRF. Setting it up asks twice, because some browsers give the secret only when the credential is made, and that must show at once.

## Figures

These are of the first version. [Later work](the-web-apps-speed.md) has today's, and the kills in all three engines.

`go test ./test/browser -v -run Measure -measure -parallel 1`, with 3,000 records, of which 300 were saved singly. It ran on four cores of its own, but the machine's load was over 100, and the runs vary by a third.
Times are in seconds, the median (worst) of three; pairing ran once. "Slow" lets the browser run for 5 ms in each 20.

| | Chromium | Firefox | WebKit | Slow Chromium | Slow Firefox | Target |
|---|---|---|---|---|---|---|
| From a start to a password, by key | 1.2 (1.6) | 1.8 (1.8) | 3.6 (3.7) | 6.1 (6.2) | 7.5 (7.7) | 2 when slow |
| The same by passphrase | 2.1 (2.2) | 2.6 (2.9) | 4.4 (4.6) | 8.7 (9.2) | 10.8 (11.6) | |
| Pairing, on loopback | 2.4 | 1.6 | 3.0 | 9.2 | 7.7 | 4 when slow and 150 ms away |
| Go's memory by key; by passphrase, MiB | 32; 90 | 30; 89 | 30; 90 | | | 60; 130 |

**Memory meets its target. Size, start and pairing miss theirs.** The study had 3.0 s for a slow start, on another day's load, so the two cannot be compared.
Not measured: WebKit's whole process, a link of 150 ms, and attachments, for which the seam's figures stand.

In a slow Chromium the worker's script runs at 1.1 s, Go begins at 2.4 and has initialised at 2.9. The vault is open at 4.3, and reading the records takes the rest. Firefox spends 4.3 s of its 7.5 in loading and compiling the device.
So the program's size is the first bottleneck, and the first read of the records the second. I computed no roofline beyond that.

| Change, each on top of the last | The worker's script runs at, ms: Chromium; Firefox |
|---|---|
| As first written | 693; 575 |
| The service worker looks a file up by name, with no `ignoreSearch` and no `open` | 332; 396 |
| The worker starts while the page's other scripts load | 235; 267 |

Those are medians of six starts. With all 3,000 records saved singly, the first version took 2.6, 2.8 and 6.3 s to a password.

### Wrong guesses

- **That cobra made the program large.** It came in by `release`, and its templates can make the linker keep every method. It is out, but no such call was reachable afterwards, and the size hardly moved. The 25 MB of code are spread thin: `vault/records` has 2.2, instances of `slices` 1.5, and QUIC 1.2. Another 17.5 are data.
  Leaving out QUIC and the importers would spare about a tenth, which is not done. 5.5 MB is out of reach of such steps.
- **That an acknowledgement outlasts a reload.** It is written within a second, so an edit can show as local-only again after a quick one, until the next round. That is the safe side, and I left it.
- **That every browser has `navigator.storage`.** WebKitGTK has not, so it is never persistent.
- **That limiting connections was harmless.** Wrapped round the TLS listener, it hid TLS from the server, which then sent no HSTS. The test against Pebble caught that.

## Testing

One story runs in all three engines. The fingerprint, by a virtual authenticator, and the full quota run only in Chromium. The camera is a canvas, in Chromium and Firefox. A dropped connection to the database is tested only under the store.
WebKit's driver lost about one browser in twenty as it started, for a reason that I did not find, so the rig starts it again.

`-run Kills -kills N` kills the whole browser while it saves, with the laptop offline, and looks for each confirmed save after the restart. In Chromium 200 kills lost none of 552 saves, and in Firefox 30 lost none of 89, with no alarm. I stopped Firefox's run of 200 after half an hour, with no failure so far.
WebKit's driver keeps no profile, so it was not killed. No power was cut.

I also ran the built programs once by a script: `web` and a server with certificates from files, Chromium at a phone's size over `https` and `wss`, an export under a subfolder of a plain file server, and a vault made in the browser that then paired a computer.
