package checker

import (
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// The kinds of finding, as a device's status spells them.
const (
	diverged      = "diverged"
	equivocation  = "equivocation"
	serverFault   = "server-fault"
	serverReset   = "server-reset"
	serverRefusal = "server-refusal"
	stale         = "stale"
	disputed      = "disputed"
	contested     = "contested"
	restored      = "restored"
	removed       = "removed"
	membership    = "membership"
)

// clockSlack allows for the lab reading its own clock and a device's at different moments.
const clockSlack = 100 * time.Millisecond

// staleAfter is the documented silence that draws a warning.
const staleAfter = 72 * time.Hour

// checkStaleWarned demands a warning from a device that stays online once a peer has been silent for three days.
func (v *vault) checkStaleWarned() {
	for _, m := range v.members {
		for _, jump := range v.jumps {
			for _, session := range m.active.within(jump.at, v.end) {
				if due := session.from + promise; due <= session.to && !m.swapped(always, due) && !v.blindBy(due) {
					v.demandStale(m, jump.at, due)
				}
			}
		}
	}
}

func (v *vault) demandStale(m *member, jumped, due time.Duration) {
	for _, peer := range v.members {
		heard := always // the latest that it can have answered
		if online := peer.audible.within(always, due+v.Tolerance); len(online) > 0 {
			heard = online[len(online)-1].to
		}
		if silence, ok := m.silent.around(due); ok {
			heard = min(heard, silence.from)
		}
		heard = max(heard, m.ready, peer.ready, 0)
		if peer == m || peer.out <= due || v.jumped(heard+lag, jumped)-m.drift(due) < staleAfter {
			continue
		}
		if v.judged[ForkFlagged]++; !m.flagged(stale, peer.key, m.lastWithdrawal(peer.key, due), due) {
			v.blame(ForkFlagged, m, due, "did not flag %q, though %v had been silent for three days", stale, peer.id)
		}
	}
}

// lastWithdrawal returns when m last ceased, before t, to warn of a peer. A claim to be current with it counts too,
// so that no device passes by never withdrawing a warning.
func (m *member) lastWithdrawal(peer record.Hash, t time.Duration) time.Duration {
	last := always
	for _, w := range between(m.withdrawn, always, t) {
		if w.body.Peer == peer {
			last = w.at
		}
	}
	for _, c := range between(m.current, last, t) {
		if slices.ContainsFunc(c.body.Claims, func(claim record.Claim) bool { return claim.Peer == peer }) {
			last = max(last, c.at-c.body.Took)
		}
	}
	return last
}

// flagged reports whether m made such a finding about that device between from and to.
func (m *member) flagged(kind string, about record.Hash, from, to time.Duration) bool {
	return anyFinding(between(m.findings, from, to), kind, about)
}

func anyFinding(findings []timed[*record.Finding], kind string, about record.Hash) bool {
	return slices.ContainsFunc(findings, func(f timed[*record.Finding]) bool {
		return f.body.Kind == kind && slices.Contains(f.body.Devices, about)
	})
}

// checkFindings judges that each accusation has a cause.
func (v *vault) checkFindings() {
	type accusation struct {
		kind   string
		server record.Node
	}
	for _, m := range v.members {
		reported := map[accusation]bool{}
		for _, f := range m.findings {
			v.judged[NoFalseAlarm]++
			a := accusation{f.body.Kind, f.body.Server}
			if why := v.groundless(m, f.body, f.at+v.world.Tolerance); why != "" && !reported[a] {
				reported[a] = true
				v.blame(NoFalseAlarm, m, f.at, "raised %q, but %s", f.body.Kind, why)
			}
		}
	}
}

// groundless says why nothing up to t justifies a finding, or returns "".
func (v *vault) groundless(m *member, f *record.Finding, t time.Duration) string {
	// onlyNames reports whether every device that the finding names, or else its maker, is guilty.
	onlyNames := func(guilty func(*member) bool) bool {
		keys := f.Devices
		if len(keys) == 0 {
			keys = []record.Hash{m.key}
		}
		return !slices.ContainsFunc(keys, func(key record.Hash) bool {
			p := v.byKey[key]
			if p == nil {
				return !v.unrecorded(record.Ref{Author: key})
			}
			return !guilty(p) && !p.blind.touches(always, t)
		})
	}
	s := v.servers[f.Server]
	switch f.Kind {
	case serverFault, serverReset:
		switch {
		case s == nil:
			return "it names no server of the run"
		case s.lied(t):
		case f.Kind == serverFault:
			return s.id.String() + " had not lied"
		case s.role != record.Mailbox || !s.suffered(t, record.Wipe, record.Restore) && s.destroyed > t:
			return s.id.String() + " had neither lost nor hidden any state"
		}
	case equivocation:
		if !onlyNames(func(p *member) bool { b, ok := v.branches[p.key]; return ok && b.at <= t }) {
			return "a device that it names had not signed two revisions with one number"
		}
	case disputed:
		return "no device of the lab signs a false checkpoint"
	case restored:
		if !onlyNames(func(p *member) bool { return p.suffered(t, record.Restore) }) {
			return "a device that it names had not been rolled back"
		}
	case removed:
		if !v.expelled(m, t) && !v.blindBy(t) {
			return "neither it nor its sponsor had been removed"
		}
	case contested:
		if !slices.ContainsFunc(v.removals, func(r *removal) bool { return r.at <= t && v.expelled(r.by, t) }) && !v.blindBy(t) {
			return "no removed device had removed another"
		}
	case diverged, stale, membership, serverRefusal: // these accuse nobody
	default:
		return "no such finding is documented"
	}
	return ""
}

// expelled reports whether, by t, any device had cause to count m as removed or suspended.
func (v *vault) expelled(m *member, t time.Duration) bool {
	if m.out <= t || slices.ContainsFunc(v.removals, func(r *removal) bool { return r.key == m.key && r.at <= t }) {
		return true
	}
	// A newcomer that is removed or suspended before it has finished pairing has no recorded key.
	if m.cutShort <= t && t < m.ready {
		return true
	}
	return m.ready == never && slices.ContainsFunc(v.members, func(p *member) bool { return p.ready != never && m.sponsoredBy(p) && v.expelled(p, t) })
}

// checkCurrentClaims judges each "current with that peer, as of then".
func (v *vault) checkCurrentClaims() {
	for _, m := range v.members {
		reported := map[record.Hash]bool{}
		for _, c := range m.current {
			for _, claim := range c.body.Claims {
				v.judged[NoFalseAlarm]++
				if why := v.notCurrent(m, claim, c); why != "" && !reported[claim.Peer] {
					reported[claim.Peer] = true
					v.blame(NoFalseAlarm, m, c.at, "claimed to be current as of %v ago, but %s", claim.Age, why)
				}
			}
		}
	}
}

func (v *vault) notCurrent(m *member, claim record.Claim, sample timed[*record.Current]) string {
	peer, t := v.byKey[claim.Peer], sample.at
	if claim.Age-sample.body.Took > v.Fresh+lag {
		return "that is not recent"
	}
	if peer == nil {
		if v.blindBy(t) || slices.ContainsFunc(v.members, func(p *member) bool { return p.asked <= t && p.abandoned(p.asked) }) {
			return "" // its pairing failed, or its record is lost
		}
		return "it names no device of the vault"
	}
	heard := v.heardAt(m, claim.Age, t)
	if heard <= 0 || peer.blind.touches(heard, t) || m.blind.touches(heard, t) {
		return "" // vaults start in sync
	}
	switch {
	case !peer.audible.touches(heard-lag, t+v.Tolerance):
		return peer.id.String() + " had not been online since then"
	case !m.audible.touches(heard-lag, t+v.Tolerance):
		return "it had not been online since then"
	case v.parted(m.machine, peer.machine).throughout(heard-lag, t+v.Tolerance):
		return "a partition had kept it from " + peer.id.String() + " since then"
	case m.silent.throughout(heard-lag, t), peer.silent.throughout(heard-lag, t+v.Tolerance):
		return "no byte had reached one of the two since then"
	case len(between(m.exchanges, heard, t)) == 0:
		return "no word had reached it since then"
	}
	for _, d := range peer.disks[1:] { // the word may have come from a disk that held less
		if heard <= d.at && d.at <= t+v.Tolerance && v.contains(m.frontierAt(t), peer.frontierAt(d.at)) {
			return ""
		}
	}
	if r, lacks := v.lacks(m.frontierAt(t), peer.frontierAt(heard)); lacks {
		return "it lacked " + v.describe(r) + ", which " + peer.id.String() + " held then"
	}
	return ""
}
