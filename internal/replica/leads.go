package replica

import (
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
)

// A remover whose clock is ahead dates its removal too late, and a thief's edits would be in time until then.
// So a device notes what it had measured of that clock when the removal came. It is stored, since those
// edits must not come to apply once the clock is put right.

func leadKey(removal format.Hash) []byte { return append([]byte("lead "), removal[:]...) }

// noteLead stores and returns the lead of a new act, which is zero unless it is a removal by a fast peer.
func (r *Replica) noteLead(rev *format.Revision) int64 {
	p := r.peer(rev.Author)
	if rev.Kind != format.Remove || p == nil || p.knownSkew() <= 0 {
		return 0
	}
	lead := p.knownSkew().Milliseconds()
	r.put(kv.Meta, leadKey(rev.Hash), format.Encode(lead))
	return lead
}

func (r *Replica) loadLeads() {
	for _, a := range r.acts {
		if a.Kind != format.Remove {
			continue
		}
		data, err := r.cfg.Disk.Get(kv.Meta, leadKey(a.Hash))
		if r.fail(err); data != nil && format.DecodeStored(data, &a.lead) != nil {
			r.fail(kv.ErrDamaged)
		}
	}
}
