# A server's rate limit gives an upload a fifth of that rate, or ends it

State: open

**Found by** a model tester, on the real programs of 0.8.0.

**How it shows.** Two devices take turns on one server, over loopback with an MTU of 1,500. The control has no limit on the server, and the same rate on the link.

| Server's flag | Steps | Result | Control |
|---|---|---|---|
| `--max-rate 200GB/month`, which is 77 kB/s | Attach 3 MB of random bytes, and `sync --timeout 120s` | 11 to 15 kB/s. The file is not left | 76 kB/s, left in 43 s |
| `--max-rate 10kB`, the least allowed | Attach 600 kB. Both run `sync --timeout 600s` in turn | Each `sync` ends by itself after 15 to 104 s. After 5 to 6 minutes, 1 of 3 pieces has come | One turn of 122 s |

At `50GB/month` the first was no slower: 13 kB/s. Seen once each: `--address-rate 10kB` does as the second, and a note of 200 kB with a file held up a later password for four turns of 30 s.
By reading, `--monthly-cap` can bring a server down to 10 kB/s too.

**Cause,** a guess. `gauge.Pace` takes the server's pauses for a queue, and shrinks its pieces, while the server charges `requestCost`, 8 KiB, for each. In the second case the rate then falls below `DripRate`, and the device gives up.

**Suggested fix,** not tried. Do not shrink pieces when that lowers the rate, or charge no `requestCost` for further pieces of one part.

**Test.** `TestAnUploadGetsAThirdOfAMailboxesRate`, at both rates. On the virtual clock, with the code of 0.9.0, a `sync` of 3 MB at 77 kB/s took 272 s.
