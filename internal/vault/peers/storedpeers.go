package peers

import "keystead.example/keystead/internal/proto/format"

// StoredPeers is this package's share of the stored state.
type StoredPeers struct {
	Peers map[format.DeviceID]*Kept `cbor:"5,keyasint"`
}

// Peer returns one with what is kept of a device. Its statement is not parsed yet. A device that is new becomes known now.
func (s *StoredPeers) Peer(id format.DeviceID, now int64) (p *Peer, isNew bool) {
	if isNew = s.Peers[id] == nil; isNew {
		s.Peers[id] = &Kept{Known: now, Arrived: now}
	}
	return &Peer{Kept: s.Peers[id], Stated: new(format.SignedStatement)}, isNew
}

// worthShortening is the size up to which a statement is stored as it is. That keeps a peer's state under 1 KiB.
const worthShortening = 640

// ForDisk returns the share as it goes to disk.
func (pl *List) ForDisk(s StoredPeers) StoredPeers {
	stored := make(map[format.DeviceID]*Kept, len(s.Peers))
	for id, kept := range s.Peers {
		stored[id] = kept
		if p := pl.Get(id); p != nil && len(p.Stated.Raw) > worthShortening && pl.shorten(p) != nil {
			short := *kept
			short.Statement, short.Short = nil, p.Shortened.Short
			stored[id] = &short
		}
	}
	return StoredPeers{stored}
}
