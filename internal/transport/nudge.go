package transport

import (
	"net"
	"runtime"
	"time"
)

// Nudge has the kernel test an idle connection now, for half the bytes of a
// Ping. If three probes a second apart go unanswered, reads fail. It tests the
// network but not the server's process, and reports false where it cannot even
// do that: past a proxy, or on a kernel that would not probe at once.
func (c *Conn) Nudge() bool {
	socket, ok := c.carrier.(interface {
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
