# Idle devices in a crowd

**Decision.** A crowded mailbox is sent no more for being late. What nobody waits for goes once, or slowly, and no dial follows. The mailbox then reads what owners wait for first.
[The specification](../docs/spec/datagrams.md#tickets) says when a mailbox counts as crowded, and `internal/sync/delivery/thrift.go` decides it. Nothing changes on the wire.

**Problem.** In [the whole storm](where-the-storms-time-goes.md) a mailbox dropped four datagrams in five, and 80% of that load came from idle devices, which repeated their asks, dialled and pinged. [Longer timers](a-storm-that-ends.md) had not ended that.

## The model

`go test ./lab/light -run Model -load 2 -v` runs one real mailbox with a slow core on the virtual clock, five real relays, and about 300 returning and 1,700 standing light devices. 30% use gateways.

| Load | Before: ends; idle devices send; p99 of a return | After |
|---|---|---|
| 2 | not in 90 s; 4.1 times the usual; 0.8 s | 40 s; 1.4; 0.5 s |
| 4 | not; 6.8; 8.8 s | not; 1.4; 1.7 s |
