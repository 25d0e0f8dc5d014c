package transport

import (
	"net"
	"runtime"
	"time"
)

// Nudge has the kernel test an idle connection now, for half the bytes of a
// Ping. If three probes a second apart go unanswered, reads fail. It tests the
// network as far as the server or its reverse proxy, but not the server's process.
// It reports false where it cannot: past this network's own proxy, or on a kernel that would not probe at once.
func (c *Conn) Nudge() bool {
	socket, ok := c.socket.(interface {
		SetKeepAliveConfig(net.KeepAliveConfig) error
		SetKeepAlive(bool) error
	})
	if !ok || c.Proxied || runtime.GOOS != "linux" && runtime.GOOS != "android" {
		return false
	}
	// Linux counts Idle from the last packet, not from this call. Keepalive is
	// off again after the third probe's verdict, and before Idle can pass anew.
	time.AfterFunc(5*time.Second, func() { _ = socket.SetKeepAlive(false) })
	return socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: 6 * time.Second, Interval: time.Second, Count: 3}) == nil
}
