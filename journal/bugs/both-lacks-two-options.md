# `both` refused `--metrics-listen` and `--ws-listen`

State: fixed

**Found by** a model tester.

**How it showed.** The manual offers them with no exception.

**Cause.** Each server opened such ports itself, and two cannot share an address.

**Fix.** `both` opens one of each. Metrics get the label `server`, and a WebSocket goes to the role that ends its path.

**Test.** `TestBothSharesItsWebSocketAndMetricsPorts`.

**Cost.** None.
