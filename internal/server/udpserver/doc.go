// Package udpserver decides what a server does with datagrams: which requests to serve, what may be sent to an
// address, and who holds a lease. It has no socket, clock or goroutine, so the simulator can run it too.
// docs/spec/datagrams.md gives the rules.
//
//   - A lease gets Packets of up to 256 bytes freely, and one of up to 1,180 in 0.4 s. A Dial follows that one, unless
//     an ask has shown its version by then.
//   - A notice or a Dial is repeated after 0.4, 1.2 and 2.8 s, until an ask shows its version. Both counts of a version
//     rise when a lease moves to another address. While the port's reader is behind, only a notice's last repeat goes.
//   - Each device's latest stamp outlasts its lease, in a table of up to twice as many entries as there may be leases.
//   - A channel has 64 leases, and the quietest makes way. Withdrawing a token ends all leases.
//   - The credit of an unproved address counts what came from it in the last 2 s. An address is an IPv4 address or an
//     IPv6 /64.
//
// Package server answers overload with Busy, and by dropping calls (visitor.go, triage.go), and package udpport keeps a flood from one address
// to one of its queues for each kind.
package udpserver
