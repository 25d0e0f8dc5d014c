package findings

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// A Membership finding is a notice: it asks the owner whether he did something. Only he can answer, by Acknowledge or by one of the deeds here.

// WhileSigning runs the storing of a revision that this device has just signed. A change of members or servers that the
// owner makes here asks him nothing. One that comes from elsewhere does, even under this device's keys.
func (l *List) WhileSigning(rev *format.Revision, store func()) {
	// He has no part in the removal that answers a request to retire.
	if !rev.Kind.IsJudged() && rev.Kind != format.Serve || rev.Op.Request != nil {
		store()
		return
	}
	before := slices.Clone(l.raised)
	store()
	for _, f := range l.raised {
		isOld := slices.ContainsFunc(before, func(was Finding) bool { return was.ID == f.ID && was.Count == f.Count })
		if f.Kind == Membership && f.Devices[0] == rev.Author && !isOld {
			l.answer(func(o *Finding) bool { return o.ID == f.ID })
		}
	}
}

// AnswerAbout answers the notices that some devices were paired, approved or removed, since the owner has removed them himself.
func (l *List) AnswerAbout(removed ...format.DeviceID) {
	l.answer(func(f *Finding) bool {
		changed := f.Detail == format.Admit.String() || f.Detail == format.Approve.String() || f.Detail == format.Remove.String()
		return changed && slices.Contains(removed, f.Devices[1])
	})
}

// AnswerRemoval answers the notices of a removal that the owner has confirmed.
func (l *List) AnswerRemoval(removal *format.Revision) {
	l.answer(func(f *Finding) bool {
		return f.Detail == format.Remove.String() && f.Devices[0] == removal.Author &&
			slices.ContainsFunc(removal.Op.Cuts, func(c format.Cut) bool { return c.Device == f.Devices[1] })
	})
}

// AnswerRemovalsOf answers the notices that a device was removed, whoever signed.
func (l *List) AnswerRemovalsOf(removed format.DeviceID) {
	l.answer(func(f *Finding) bool { return f.Detail == format.Remove.String() && f.Devices[1] == removed })
}

// OfferEnded is the Detail of the notice that a device no longer offers some server.
const OfferEnded = "serve-ended"

// OfRename returns the Detail of a rename's notice. Each has its own, so that an answer covers only what the owner has seen.
func OfRename(act format.Hash) string { return format.Rename.String() + " " + act.String() }

// AnswerRenames answers the notices of some renames.
func (l *List) AnswerRenames(acts []format.Hash) {
	l.answer(func(f *Finding) bool {
		return slices.ContainsFunc(acts, func(act format.Hash) bool { return f.Detail == OfRename(act) })
	})
}

// InheritNotices takes over the unanswered notices among the findings of the folder's earlier store. To pair again is no answer.
func (l *List) InheritNotices(earlier []Finding) {
	for _, f := range earlier {
		if f.Kind == Membership && !f.Acknowledged && l.Get(f.ID) == nil {
			l.makeRoom()
			l.all = append(l.all, &f)
			l.save(&f)
		}
	}
}

func (l *List) answer(pass func(*Finding) bool) {
	for _, f := range l.all {
		if f.Kind == Membership && !f.Acknowledged && pass(f) {
			f.Acknowledged = true
			l.save(f)
		}
	}
}
