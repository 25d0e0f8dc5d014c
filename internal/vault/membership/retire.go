package membership

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Request returns the act in which a device asks to be removed, or nil if it has none or has taken that back. m may be nil.
func (r *Roster) Request(m *Member) (latest *format.Revision) {
	for _, a := range r.byKind[format.Retire] {
		if m != nil && a.Author == m.ID && (latest == nil || a.Ref().Compare(latest.Ref()) > 0) {
			latest = a
		}
	}
	if latest == nil || latest.Op.Stays {
		return nil
	}
	return latest
}

// Answered returns the stored request that a removal answers, or nil.
func (r *Roster) Answered(removal *format.Revision) *format.Revision {
	op := removal.Op
	if removal.Kind != format.Remove || op.Request == nil || len(op.Cuts) != 1 {
		return nil
	}
	for _, a := range r.byKind[format.Retire] {
		if a.Hash == *op.Request && a.Author == op.Cuts[0].Device && !a.Op.Stays {
			return a
		}
	}
	return nil
}

// Retirement returns the requests at which a device was removed. It is nil unless there is no other cause: one plain removal says
// that the device is lost, whatever it had asked. A roll only repeats the removals that it has seen.
func (r *Roster) Retirement(m *Member) (requests []*format.Revision) {
	for _, a := range m.Removals {
		if r.IsRoll(a) {
			continue
		}
		request := r.Answered(a)
		if request == nil || request.Author != m.ID {
			return nil
		}
		if !slices.Contains(requests, request) {
			requests = append(requests, request)
		}
	}
	return requests
}
