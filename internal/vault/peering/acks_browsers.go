package peering

import "keystead.example/keystead/internal/vault/peers"

// A browser may clear a device's storage unasked, so whose word counts depends on what rests on it. See journal/a-browsers-word.md.

// keepsItsStore says whose word makes an edit synced.
func keepsItsStore(p *peers.Peer) bool { return p.Browser == nil || p.Stated.IsPersistent() }

func (ak *Acks) counting(counts func(*peers.Peer) bool) *Acks {
	other := *ak
	other.counts = counts
	return &other
}

// WithoutBrowsers takes no browser's word. A step that destroys this device's own copy must go by it.
func (ak *Acks) WithoutBrowsers() AcksView {
	return ak.counting(func(p *peers.Peer) bool { return p.Browser == nil })
}

// WithAllBrowsers takes every browser's word. Erasing goes by it, since the checkpoint keeps the values here,
// and a vault of one computer and a browser would otherwise never finish a purge.
func (ak *Acks) WithAllBrowsers() *Acks { return ak.counting(func(*peers.Peer) bool { return true }) }
