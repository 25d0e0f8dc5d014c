package server

import "keystead.example/keystead/internal/proto/wire"

// Handler turns a relay into a mailbox.
type Handler interface {
	// Quota is the figure that Welcome announces.
	Quota() uint32
	// Serve answers one of the requests of package wire, and may keep it. It runs
	// on a goroutine of its own and may block, as for a group commit. One
	// connection's requests are served one at a time, so replies are in order.
	// Datagrams have no such order, and a request may come more than once.
	// A nil reply sends nothing. A Refusal other than RefusedFull also ends the
	// connection.
	Serve(c Client, request wire.Message) (reply wire.Message)
}

// GroupServer is a Handler that can answer several requests of one connection for the price of one commit.
type GroupServer interface {
	// ServeAll returns what Serve would for each request in turn.
	ServeAll(c Client, requests []wire.Message) []wire.Message
}

// PromptReader is a Handler that can answer most reads at once. Those that come by datagram then need no
// goroutine, and share a signature.
type PromptReader interface {
	// ReadNow returns the answer with its receipt unsigned, or nil if it would have to wait.
	ReadNow(box wire.Name, r *wire.ReadBox) *wire.CheckedIn
}

// Client is a connection that has joined its channel, or the sender of a request by datagram.
// Its methods never block,
// and may be called from any goroutine, also after the connection has ended.
type Client interface {
	// ID is the connection's Peer number within its channel.
	ID() uint32
	// Channel is the channel that it joined, which on a mailbox is its box.
	Channel() wire.Name
	// Source is the address that limits are kept by: an IPv4 address or an IPv6 /64.
	Source() Source
	// Send queues m for this connection, bypassing its Interceptor.
	Send(m wire.Message)
	// Notify queues m for the channel's other connections. One that has no room
	// for it is closed, so that it comes back and asks.
	Notify(m wire.Message)
	// Spend counts work against the byte rates, as if the client had sent that many bytes.
	Spend(bytes int)
	// Close ends the connection at once.
	Close()
}

// TakesBatches reports whether c's receipt may share its signature. Only a datagram has room for the path.
func TakesBatches(c Client) bool {
	_, byDatagram := c.(*visitor)
	return byDatagram
}

// IsBehind reports whether c's request came by datagram to a server that has more of those than it can read.
func IsBehind(c Client) bool {
	v, byDatagram := c.(*visitor)
	return byDatagram && v.d.behind()
}

// Interceptor stands between one connection and the server, so that a test can
// make a server misbehave. Each method returns the message to pass on, or nil to
// drop it, and may keep m but not change it in place. To delay or inject, use
// Client.Send. The methods are called concurrently and must not block.
type Interceptor interface {
	// Inbound sees each message from the client after its Hello.
	Inbound(m wire.Message) wire.Message
	// Outbound sees each message to the client, starting with Welcome.
	Outbound(m wire.Message) wire.Message
	// Closed is called once, when the connection has ended.
	Closed()
}
