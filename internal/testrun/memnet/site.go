package memnet

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// Site is a machine that is some way off, and can be unplugged. The nil Site is the loopback itself.
type Site struct {
	network *Network
	delay   time.Duration
	dark    atomic.Bool
}

// NewSite returns a machine to and from which everything takes delay longer.
func (n *Network) NewSite(delay time.Duration) *Site { return &Site{network: n, delay: delay} }

// Host moves a port to the site, for all that is sent or dialled from now on.
func (s *Site) Host(addr string) error {
	port, err := portOf(addr)
	if err == nil {
		s.network.sites.Store(port, s)
	}
	return err
}

// Unplug says whether all to and from the site is lost in silence. A stream that has lost anything ends at its next write after that.
func (s *Site) Unplug(dark bool) { s.dark.Store(dark) }

// Dial is Network.Dial from the site.
func (s *Site) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	return s.network.dialFrom(ctx, s, network, addr)
}

func (n *Network) siteOf(port uint16) *Site {
	found, _ := n.sites.Load(port)
	site, _ := found.(*Site)
	return site
}

// way is between two sites.
type way [2]*Site

func (w way) delay() (d time.Duration) {
	for _, s := range w {
		if s != nil {
			d += s.delay
		}
	}
	return d
}

func (w way) dark() bool { return w[0] != nil && w[0].dark.Load() || w[1] != nil && w[1].dark.Load() }
