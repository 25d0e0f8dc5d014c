package fleet

import (
	"slices"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/liar"
	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/workload"
)

// arrivals records what one session takes from servers that forge. It runs under the vault's lock.
type arrivals struct {
	*device
	notices map[wire.Path]*notices
}

// notices are those of one mailbox that no answer has followed yet.
type notices struct {
	asked []*wire.Changed // came before the latest request, whose answer must bear them out
	later []*wire.Changed
}

func forges(l workload.Lie) bool {
	b := liar.Behaviour(l.Behaviour)
	return b == liar.Tamper || b == liar.Forge || b == liar.Flood
}

func (a *arrivals) received(path wire.Path, message wire.Message) {
	server := a.serverAt[path.Server.Addr]
	if !server.IsServer() || !slices.ContainsFunc(a.Servers[server.Index()].Lies, forges) {
		return
	}
	note := func(m wire.Message) {
		_, notice := m.(*wire.Changed)
		a.log.add(a.node, &record.Arrived{From: server, Print: liar.PrintOf(m), Notice: notice})
	}
	n := a.notices[path]
	if _, anew := message.(*wire.Welcome); anew || n == nil {
		n = &notices{}
		a.notices[path] = n
	}
	switch m := message.(type) {
	case *wire.Packet, *wire.Range:
		note(m)
	case *wire.Changed:
		n.later = append(n.later, m)
	case *wire.CheckedIn:
		note(m)
		for _, claim := range n.asked {
			if claim.Counter > m.Receipt.Find(claim.Slot).Counter {
				note(claim)
			}
		}
		n.asked = nil
	}
}

func (a *arrivals) sent(path wire.Path, message wire.Message) {
	switch message.(type) {
	case *wire.ReadBox, *wire.CheckIn:
		if n := a.notices[path]; n != nil {
			n.asked, n.later = append(n.asked, n.later...), nil
		}
	}
}
