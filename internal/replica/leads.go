package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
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

// noteLeads stores and returns the leads of a new act, which has none unless it is a removal dated by a fast peer.
func (r *Replica) noteLeads(rev *format.Revision) (leads []lead) {
	if rev.Kind != format.Remove || len(r.peers) == 0 {
		return nil
	}
	p := r.peer(r.datedBy(rev))
	if p == nil {
		return nil
	}
	// What has been measured since this device's clock stepped back says nothing of its readings before that.
	for _, s := range r.state.Slips {
		if s.Until == 0 {
			leads = append(leads, lead{Pos: s.Pos, Millis: max(s.Skews[p.ID], 0)})
		}
	}
	leads = append(leads, lead{Pos: r.state.Pos, Millis: max(p.knownSkew().Milliseconds(), 0)})
	if !slices.ContainsFunc(leads, func(l lead) bool { return l.Millis > 0 }) {
		return nil
	}
	r.put(kv.Meta, leadKey(rev.Hash), format.Encode(leads))
	return leads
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
