package transport

import (
	"net"
	"sync/atomic"
)

// Progress is what the kernel knows of a connection. It is all zero where the kernel does not tell.
type Progress struct {
	Received, Acked uint64 // bytes
	Pending         bool   // some that were written have not been acknowledged
}

// Progress asks the kernel.
func (c *Conn) Progress() Progress { return progressOf(c.socket) }

// Received returns the bytes that have been read beneath TLS, which shows nothing of a record until it is whole.
func (c *Conn) Received() int64 { return c.counted.total.Load() }

type countedConn struct {
	net.Conn
	total atomic.Int64
}

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.total.Add(int64(n))
	return n, err
}
