# Two tests each failed once on an overloaded machine

State: open

**Found by** whole runs of the tests, with a load of 200 to 400 on 32 cores. Neither is traced, so neither has a test that is expected to fail.

| Test | How it showed | Tried |
|---|---|---|
| `TestChoosingAmongHeldValues`, in its set-up | The second `join` of a vault got no answer for 30 s. The first had taken under 2 s. What `invite` said was not kept, and now is | 734 pairings of the real programs, two for each vault, on the same busy machine: none failed. Nor did 252 more, three for each vault, with `invite`, `join` and the servers each paused at random for 20 ms to 9 s |
| `TestAddressChanges` in `test/natlab` | Edits crossed in 130 ms after the move, but no direct link came within 30 s | 36 runs passed, as did 36 of 0.7.0. So did 18 with a second that had no address or no route, which was my first guess. Eight loops of 170 s had no failure |

A guess for the first: a sponsor answers only under the vault's lock, so one write that the disk holds up for 30 s would look the same. No stalled disk was tried.

The second is probably mended. A link was sought only while a transfer needed it, so none came if the relay had carried the file first. Quicker redials made the test fail with that very symptom, and
[a link that a move breaks is now sought again](../changing-networks.md#direct-links). That the first failure had this cause is likely, and not shown.
