package light

import (
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// ideal stands for the server of a relay that the run leaves out. Such a relay never fails, and costs only the time that packets travel.
const ideal = -1

// openIdeal dials an ideal relay.
func (d *device) openIdeal(p *path) {
	const handshakes = 2 // of TCP and of TLS
	since := p.since
	d.later(handshakes*p.trip, func() {
		if p.wanted && p.since == since {
			d.opening(p, p.trip, false)
			d.up(p)
		}
	})
}

func (d *device) sendIdeal(p *path, to uint32, data []byte) {
	for _, other := range d.vault.devices {
		if other == d || other.visit == nil || to != 0 && to != uint32(other.index)+1 {
			continue
		}
		if theirs := other.pathOf(&p.Path); theirs.open {
			other.later(p.trip, func() { other.takePacket(theirs, &wire.Packet{Peer: uint32(d.index) + 1, Data: data}) })
		}
	}
}

// later runs an event after a wait, unless the visit has ended by then.
func (d *device) later(wait time.Duration, event func()) {
	c, visit := d.crowd, d.visit
	c.far.after(wait, func() {
		if c.ctx.Err() != nil { // The crowd is closing, under its lock.
			return
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if d.visit == visit {
			d.clock.Now = c.now() + epoch
			event()
			d.step()
		}
	})
}
