package membership

import "keystead.example/keystead/internal/proto/format"

// HostedBy returns the paired browsers that may get their code from a device: those that name any of its identities,
// and, unless it is a browser itself, those whose host is unknown. host may be nil.
func (r *Roster) HostedBy(host *Member) (browsers []*Member) {
	if host == nil {
		return nil
	}
	folder := r.Machine(host)
	for _, m := range r.Members {
		if m.Paired() && m != host && m.Browser != nil && m.Browser.Host != nil && (folder[*m.Browser.Host] || host.Browser == nil && r.HostUnknown(m)) {
			browsers = append(browsers, m)
		}
	}
	return browsers
}

// HostUnknown reports whether the host that a browser names cannot be followed to a paired device. Renewals and recoveries can be
// followed. A machine that was removed, or paired again, or named in an earlier vault, may be back as any of the computers.
func (r *Roster) HostUnknown(browser *Member) bool {
	paired := false
	for _, m := range r.Members {
		if !r.Machine(m)[*browser.Browser.Host] {
			continue
		}
		if m.PairedAgain != nil || !m.Paired() && !r.onlyReplaced(m) {
			return true
		}
		paired = paired || m.Paired()
	}
	return !paired
}

func (r *Roster) onlyReplaced(m *Member) bool {
	return len(m.Removals) == 1 && m.Removals[0].Kind == format.Remove && r.Replaces(m.Removals[0], m.CutOf(0))
}
