# A server's log does not name four limits when they are reached

State: open

**Found by** a model tester, on the real programs of 0.8.0. Not run again since.

**How it shows.** Start a mailbox with one of these flags. Three daemons use it, and one saves 200 records. The metrics show that the limit was reached. The manual says that the log names each such limit, with its flag.

| Flag | Metric | Log |
|---|---|---|
| `--address-rate 10kB`, `--max-rate 10kB` | `throttled_total` | No line |
| `--address-datagram-rate 1` | `datagrams_total{outcome="address_rate"}` | No line |
| `--address-connections 2` | `refused_total{cause="address_connections"}` | The cause, with no flag |

**Cause,** by reading. Only `mailbox/service.go` logs flags. `awaitRates` and the UDP server only count.

**Suggested fix,** not tried. Log these in the same way, at a bounded rate.

**Test.** None.
