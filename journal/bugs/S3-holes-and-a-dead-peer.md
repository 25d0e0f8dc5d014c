# S3. Holes and a dead peer stop all erasing

State: fixed

**Found by** a model tester's reading of the simulator's excuses (E1), in the script `holes-and-a-dead-peer`.

**How it showed.** After 40 days a device with holes still warned, had written no checkpoint, and kept a purged password.

**Cause.** It gave up holes only when every peer had said that it had the same ones. A lost device never says so.

**Fix.** A peer is left out once the device has had holes for seven of its own days, is in touch, and has not heard that peer for seven days. Silence alone would not do: a device that comes out of a drawer finds every peer silent.
A peer that turns up later with a given-up edit keeps it and writes it again (`replica/lastcopy.go`).

**Test.** The scenario `holes-outlast-a-dead-peer`: 5 of 5 seeds fail without the fix.

**Cost.** A field in the stored state. An edit that only a device in a drawer has comes back as a copy, and not in its place in the history.

## Changed tests

The simulator's `holes` check refused any giving up of a hole that a paired peer could fill. It now allows it after such a week, which it times by its own clock. `lost-edit` is unchanged.

A second reading, by a model that had not written it, found that the check took the peer's silence from the device under test. The simulator now notes who sent each packet, deposit and bundle, and when it came (`lab/sim/hearing.go`). The peer counts as silent only if nothing that it sent in that week has reached the device.
