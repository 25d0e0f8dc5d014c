# A server took limits under which nobody could pair

State: fixed

**Found by** a model tester.

**How it showed.** `join` stalled at `--address-connections 1` and at `--max-connections 1`.

**Cause.** A connection joins one channel, and each side of a pairing is in two: the code's and the vault's.

**Fix.** The server refuses to start with `--address-connections` under 2 or `--max-connections` under 4.

**Not chosen.** Two channels on one connection would change the protocol, for a setting that serves one device an address.

**Test.** `serve.txtar`.

**Cost.** Such a setting must be raised. Devices behind one address share its limit, so they need two each: with both at one address, pairing and an edit took 29 s at `--address-connections 2`, and 4 s at `--max-connections 4` (one run each).
