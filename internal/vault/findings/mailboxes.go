package findings

import (
	"encoding/hex"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// What a device has seen of a mailbox without proof stays on that device, in its findings. In the
// history it would move every device, and a thief can write there with a locked one.

// unreliableFor is how long a mailbox that keeps losing data has a stand-in. By then all that it lost would have expired.
const unreliableFor = wire.Retention

// resetAgain is the Detail of a ServerReset that is not the mailbox's first. The text is stored, and so cannot change.
const resetAgain = "left"

// Distrust notes that a mailbox has lost data once more.
func (l *List) Distrust(mailbox wire.Server) {
	l.Report(Finding{Kind: ServerReset, Server: mailbox.Addr, Detail: resetAgain})
}

// Unreliable reports whether another mailbox should stand in for this one. It stays in use too,
// since peers that have not seen it lose data may be nowhere else.
func (l *List) Unreliable(mailbox wire.Server) bool {
	return slices.ContainsFunc(l.all, func(f *Finding) bool {
		return f.Kind == ServerReset && f.Detail == resetAgain && f.Server == mailbox.Addr && l.local.Since(f.Last) < unreliableFor
	})
}

// NoteAnswer is given every message from a mailbox. It raises a finding when the mailbox meets
// a limit, and resolves it when the mailbox holds all that this device has for it.
func (l *List) NoteAnswer(mailbox wire.Server, message wire.Message) {
	var limit wire.Limit
	holdsAll := false
	switch m := message.(type) {
	case *wire.Refusal:
		limit = m.Limit
	case *wire.Uploaded:
		limit = m.Limit
	case *wire.CheckedIn:
		limit, holdsAll = m.Limit, len(m.Missing) == 0
	}
	i := slices.IndexFunc(l.all, func(f *Finding) bool {
		return f.Kind == ServerRefusal && f.Server == mailbox.Addr && !f.Resolved
	})
	switch {
	case limit != 0 && i < 0:
		l.Report(Finding{Kind: ServerRefusal, Server: mailbox.Addr, Detail: limit.String()})
	case limit == 0 && holdsAll && i >= 0:
		l.all[i].Resolved = true
		l.save(l.all[i])
	}
}

// ReportFault raises the alarm for a proved lie, once for each key: more evidence against a server that the vault has left is no news.
func (l *List) ReportFault(fault *format.Fault) {
	known := func(f *Finding) bool {
		if f.Kind != ServerFault {
			return false
		}
		proof, err := format.VerifyProof(f.Proof)
		return err == nil && proof.Fault != nil && proof.Fault.Server == fault.Server
	}
	if l.Any(known) {
		return
	}
	found := Finding{Kind: ServerFault, Server: fault.Addr, Proof: (&format.Proof{Fault: fault}).Marshal()}
	if l.Get(found.Name()) != nil {
		found.Detail = hex.EncodeToString(fault.Server[:])
	}
	l.Report(found)
}
