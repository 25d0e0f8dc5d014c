package transport

import (
	"net"
	"slices"
	"sync"

	"keystead.example/keystead/internal/proto/wire"
)

// Write sends p as small TLS records in one write to the socket. A server keeps
// a buffer the size of the largest record for as long as the connection lasts.
func (c *Conn) Write(p []byte) (int, error) {
	if len(p) <= wire.RecordSize && !c.cork.holds() {
		return c.Conn.Write(p)
	}
	c.cork.hold(len(p) + len(p)/32)
	for record := range slices.Chunk(p, wire.RecordSize) {
		if _, err := c.Conn.Write(record); err != nil {
			return 0, err
		}
	}
	if err := c.cork.release(); err != nil {
		return 0, err
	}
	return len(p), nil
}

// cork sits under TLS and gathers its records into fewer writes.
type cork struct {
	net.Conn
	// handshaking holds every write until the next read. The last of them is
	// left for Conn.Write, so that Hello shares its packet.
	handshaking bool

	mu   sync.Mutex // TLS also writes while reading, to answer a key update
	on   bool
	held []byte
}

func (c *cork) holds() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.held) > 0
}

func (c *cork) hold(size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.on, c.held = true, slices.Grow(c.held, size)
}

func (c *cork) release() (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.held) > 0 {
		_, err = c.Conn.Write(c.held)
	}
	c.on, c.held = false, nil
	return err
}

func (c *cork) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.on && !c.handshaking {
		return c.Conn.Write(p)
	}
	c.held = append(c.held, p...)
	return len(p), nil
}

func (c *cork) Read(p []byte) (int, error) {
	if c.handshaking {
		if err := c.release(); err != nil {
			return 0, err
		}
	}
	return c.Conn.Read(p)
}
