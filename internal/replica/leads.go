package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/membership"
)

// A remover whose clock is ahead dates its removal too late, and a thief's edits would be in time until then.
// So a device notes what it had measured of that clock when the removal came. It is stored, since those
// edits must not come to apply once the clock is put right.

func leadKey(removal format.Hash) []byte { return append([]byte("leads "), removal[:]...) }

// A lead is how far a remover's clock was ahead of the readings that this device stored up to a position.
type lead struct {
	_      struct{} `cbor:",toarray"`
	Pos    uint64
	Millis int64
}

// noteLeads stores the leads of a new removal, which has none unless it is dated by another device's fast clock.
func (r *Replica) noteLeads(a *act) {
	if !a.awaitsLeads {
		return
	}
	a.awaitsLeads = false
	id := r.datedBy(a.Revision)
	if id == r.id {
		return
	}
	var leads []lead
	// What has been measured since this device's clock stepped back says nothing of its readings before that.
	for _, s := range r.state.Slips {
		if s.Until == 0 {
			leads = append(leads, lead{Pos: s.Pos, Millis: r.leadOf(r.roster.Get(id), s.Skews)})
		}
	}
	leads = append(leads, lead{Pos: r.state.Pos, Millis: r.leadOf(r.roster.Get(id), r.knownSkews())})
	if slices.ContainsFunc(leads, func(l lead) bool { return l.Millis > 0 }) {
		a.leads = leads
		r.put(kv.Meta, leadKey(a.Hash), format.Encode(leads))
	}
}

// leadOf returns how far a device's clock is ahead, by the latest keys of its folder that have a skew. m may be nil.
func (r *Replica) leadOf(m *membership.Member, skews map[format.DeviceID]int64) int64 {
	for range r.roster.Members { // Admissions could form a ring.
		if m == nil {
			break
		}
		if skew, measured := skews[m.ID]; measured {
			return max(skew, 0)
		}
		if was := m.Admission.Op.Was; len(was) > 0 {
			m = r.roster.Get(was[0])
		} else {
			m = r.roster.Predecessor(m.Admission)
		}
	}
	return 0
}

// rememberSkew keeps a measurement that is about to be dropped with a peer's state. A removal by that peer may
// yet come, under these keys or later ones. A clock that was right is noted only where that ends an earlier lead.
func (r *Replica) rememberSkew(id format.DeviceID) {
	skews := r.knownSkews()
	skew, measured := skews[id]
	delete(skews, id)
	delete(r.state.FormerSkews, id)
	if measured && (skew > 0 || r.leadOf(r.roster.Get(id), skews) > 0) {
		if r.state.FormerSkews == nil {
			r.state.FormerSkews = map[format.DeviceID]int64{}
		}
		r.state.FormerSkews[id] = skew
	}
}

// datedBy returns the device from whose clock a removal has its time. The paper key has none of its own.
func (r *Replica) datedBy(removal *format.Revision) format.DeviceID {
	if removal.Op.Target != nil && removal.Author == r.roster.Paper.ID {
		return *removal.Op.Target
	}
	return removal.Author
}

// leadAt returns a removal's lead over the reading that was stored with a position.
func (a *act) leadAt(pos uint64) (millis int64) {
	for _, l := range a.leads {
		if millis = l.Millis; pos <= l.Pos {
			break
		}
	}
	return millis
}

func (r *Replica) loadLeads() {
	for _, a := range r.acts {
		if a.Kind != format.Remove {
			continue
		}
		data, err := r.cfg.Disk.Get(kv.Meta, leadKey(a.Hash))
		if r.fail(err); data != nil && format.DecodeStored(data, &a.leads) != nil {
			r.fail(kv.ErrDamaged)
		}
	}
}
