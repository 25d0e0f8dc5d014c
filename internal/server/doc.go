// Package server is a relay: it takes TLS connections and datagrams within its limits,
// and forwards packets among those that joined the same channel. With a Handler it
// is a mailbox too.
//
// docs/spec/server-protocol.md has the frames.
//
// # Queues
//
// Up to about 4 MiB from each sender, and 8 MiB in all, wait for a slow receiver. Senders take turns frame by frame,
// and when the queue is full the sender with most in it loses packets. A channel holds 64 connections; one more pushes
// out the one that has been silent longest.
//
// A frame is never interrupted, so a sender should keep each to about a second of the slowest link. Where the system
// has `TCP_NOTSENT_LOWAT`, both ends leave only about 16 KiB unsent in the kernel, where nothing could overtake it.
//
// Replies and notices are never dropped: a connection with no room for one is refused. One box has at most four fetches
// and four other requests under way, and its others wait. Requests that wait for one box share a commit, and so do up
// to 16 that come while their connection's Upload waits for the disk. A read need not wait for a write: it then shows
// the box as it was before.
//
// # Ending a connection
//
// A server that is over a limit closes a new connection before TLS, or answers a WebSocket request with 503. Neither
// side need send close_notify. The server takes that, or a client's FIN, as the end in both directions. It forwards the
// packets that came before it, unless a write to that client fails first, and may answer with a reset.
package server
