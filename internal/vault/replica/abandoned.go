package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// OpenAbandoned opens the head of a deposit under keys that this folder has replaced. It returns nil if it cannot.
func (r *Replica) OpenAbandoned(writer format.DeviceID, head []byte) *Mail {
	m := r.envelopes.OpenSentBy(r.trust.Roster().Get(writer), head)
	if !isSignedHead(m) {
		return nil
	}
	r.trust.Complete(m.Stated)
	return m
}

// TakeAbandoned stores the edits in that head, or in one of its pages. Those of the old keys lie past their cut, and so
// are held. It returns the parents of the first that lacks some.
func (r *Replica) TakeAbandoned(m *Mail) (parents []format.Ref) {
	// A thief may have the keys. So nothing is taken that bears on who is paired or on whose edits apply.
	inert := []format.Kind{format.Edit, format.Keys, format.Servers, format.Evidence, format.Checkpoint}
	m.Pin, m.ParsedActs = nil, nil
	m.ParsedRevisions = slices.DeleteFunc(m.ParsedRevisions, func(rev *format.Revision) bool { return !slices.Contains(inert, rev.Kind) })
	r.TakeOwn(m)
	for _, rev := range m.ParsedRevisions {
		if rev.Author == m.Sender.ID && !r.local.Graph.Holds(rev.Ref()) && !r.local.Graph.HoldsAll(rev.Parents) {
			return rev.Parents
		}
	}
	return nil
}
