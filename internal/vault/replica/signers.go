package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// signers is the keys in a roster, and those of devices admitted since. It lets a run of acts be
// checked without building a roster for each.
type signers struct {
	roster *membership.Roster
	later  map[format.DeviceID]*format.Identity
}

func (s signers) identity(id format.DeviceID) *format.Identity {
	if m := s.roster.Get(id); m != nil {
		return m.Identity
	}
	return s.later[id]
}

func (s signers) count() int { return len(s.roster.Members) + len(s.later) }

// learn adds the device that a checked act admits, if any.
func (s *signers) learn(rev *format.Revision) {
	if rev.Kind != format.Admit {
		return
	}
	if s.later == nil {
		s.later = map[format.DeviceID]*format.Identity{}
	}
	if id := rev.Op.Device.ID(); s.roster.Get(id) == nil {
		s.later[id] = rev.Op.Device
	}
}
