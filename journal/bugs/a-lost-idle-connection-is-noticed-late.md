# A lost idle connection was noticed after 25 s for each that the device had

State: fixed

**Found by** a reading of the documented limits.

**How it showed.** If a NAT forgot the one connection by which a peer's edits come, the device could be deaf for 50 s, or for 275 s with `tcp-only`.

**Cause.** One connection was tested at each heartbeat, which suited a budget of 20 kB an hour. The budget has since become 180.

**Fix.** Each heartbeat tests as many as that budget allows, beside the leases and calls: two relays beside nine leases, or ten connections. More take turns, as do Pings, which cost twice as much. A busy device still tests one, so that a crowd sends no more Pings.

**Test.** `TestIdleHour`, which allowed 16 kB for five connections, and a test of each in three minutes. It now requires one in 30 s, and allows that much for each of up to ten.

**Cost.** 15 kB an hour for each further connection: 76 kB for five, and 150 for ten or sixteen.
