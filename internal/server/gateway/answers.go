package gateway

import (
	"bytes"
	"time"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// reader passes answers back.
type reader struct{ *Gateway }

func (g reader) Take(from udpport.Addr, b []byte) {
	tag, inner, ok := datagram.CutTag(datagram.TypeToGateway, b)
	ok = g.config.Count(len(b)) && ok
	g.mu.Lock()
	f := g.flows[tag]
	var due []wire.Forwarded
	if ok && f != nil && f.target.addr == from.Remote && f.credit > 0 {
		f.credit, f.target.unheard = f.credit-int32(len(b)), time.Time{}
		g.counts.Returned++
		due = g.gather(f.client, wire.Forwarded{Flow: f.number, Data: inner})
	} else {
		g.counts.Stray++
	}
	g.mu.Unlock()
	if due != nil {
		f.client.Return(due)
	}
}

func (reader) EndTurn() {}

// gathering is a client's asks of leases, and their answers. An idle device asks all at once, and
// a segment for each answer would take it past its budget. Whatever brings news is larger than those.
type gathering struct {
	asks  int // whose answers have yet to come
	held  []wire.Forwarded
	timer *time.Timer
}

// gather returns what is to go back now that m has come. It needs g.mu.
func (g *Gateway) gather(c *Client, m wire.Forwarded) (due []wire.Forwarded) {
	isAnswer := datagram.TypeOf(m.Data) == datagram.TypeDown && len(m.Data) == datagram.BareSize
	if isAnswer {
		c.asks = max(c.asks-1, 0)
	}
	if !isAnswer || c.asks == 0 || len(c.held) == wire.MaxFlows {
		return append(c.release(), m)
	}
	m.Data = bytes.Clone(m.Data)
	if c.held = append(c.held, m); c.timer == nil {
		c.timer = time.AfterFunc(datagram.GatherFor, func() {
			g.mu.Lock()
			c.asks = 0 // The rest are lost, or late.
			late := c.release()
			g.mu.Unlock()
			c.Return(late)
		})
	}
	return nil
}

func (a *gathering) release() (held []wire.Forwarded) {
	if a.timer != nil {
		a.timer.Stop()
	}
	held, a.held, a.timer = a.held, nil, nil
	return held
}
