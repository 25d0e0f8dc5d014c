package trust

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// Signers is the keys in a roster, and those of devices admitted since. It lets a run of acts be
// checked without building a roster for each.
type Signers struct {
	Roster *membership.Roster
	later  map[format.DeviceID]*format.Identity
}

func (s Signers) Identity(id format.DeviceID) *format.Identity {
	if m := s.Roster.Get(id); m != nil {
		return m.Identity
	}
	return s.later[id]
}

func (s Signers) Count() int { return len(s.Roster.Members) + len(s.later) }

// Learn adds the device that a checked act admits, if any.
func (s *Signers) Learn(rev *format.Revision) {
	if rev.Kind != format.Admit {
		return
	}
	if s.later == nil {
		s.later = map[format.DeviceID]*format.Identity{}
	}
	if id := rev.Op.Device.ID(); s.Roster.Get(id) == nil {
		s.later[id] = rev.Op.Device
	}
}

// SignersWith returns the keys in a roster, and some others.
func SignersWith(roster *membership.Roster, others map[format.DeviceID]*format.Identity) Signers {
	return Signers{Roster: roster, later: others}
}
