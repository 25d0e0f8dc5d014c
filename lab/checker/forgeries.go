package checker

import (
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// This file holds each device's log of rejections against the forgeries that reached it.

// countEvery is the documented time for which a device may keep a count of rejections in memory.
const countEvery = 10 * time.Second

// checkForgeriesLogged also notes the server that each rejection names.
func (v *vault) checkForgeriesLogged() {
	for _, m := range v.members {
		logged := map[record.Node][]naming{}
		for _, r := range m.rejected {
			afterRemoval := slices.ContainsFunc(v.removals, func(o *removal) bool { return o.at <= r.at })
			entry := naming{rejected, m.id, r.at, r.body.Count, afterRemoval}
			v.name(r.body.From, entry)
			logged[r.body.From] = append(logged[r.body.From], entry)
		}
		for _, a := range m.arrived {
			s := v.servers[a.body.From]
			if s == nil || s.forgeries[a.body.Print] == "" || v.lostMemory(m, a.at, a.at+lag+countEvery) {
				continue
			}
			if a.body.Notice && m.reportedReset(s.id, a.at) {
				continue
			}
			// Each forgery uses up one of the earliest count that was logged after it came.
			entries := logged[s.id]
			for len(entries) > 0 && (entries[0].at < a.at || entries[0].count <= 0) {
				entries = entries[1:]
			}
			logged[s.id] = entries
			v.judged[Authentic]++
			if len(entries) > 0 && (entries[0].at <= a.at+promise || m.stopped.touches(a.at, a.at+lag)) {
				entries[0].count--
			} else {
				v.blame(Authentic, m, a.at, "took forged data from %v (%s, %x), and logged no rejection for it", s.id, s.forgeries[a.body.Print], a.body.Print)
			}
		}
	}
}

// reportedReset reports whether the device found, in an answer that came at that time, that the mailbox had lost its disk.
// Its earlier notices may then have been true.
func (m *member) reportedReset(mailbox record.Node, at time.Duration) bool {
	return slices.ContainsFunc(between(m.findings, at, at+notice), func(f timed[*record.Finding]) bool {
		return f.body.Kind == serverReset && f.body.Server == mailbox
	})
}

// checkForgersNamed holds even if the lab were to see no arrival at all.
func (w *world) checkForgersNamed(t *tally) {
	const stray = 2
	for _, s := range w.servers {
		for _, l := range s.lies {
			sent := 0
			each(s.events, func(at time.Duration, d *record.Deed) {
				if d.Forged && l.has(at, d) {
					sent += d.Count
				}
			})
			if sent > stray && !slices.ContainsFunc(t.named[s.id], func(n naming) bool {
				return n.how == rejected && n.at >= l.from-w.Tolerance && n.at <= l.to+promise
			}) {
				t.violate(Authentic, s, l.from, "%v sent forged data %d times (%s), and no device logged a rejection", s.id, sent, l.behaviour)
			}
		}
	}
}

// lostMemory reports whether the device died between from and to. Sleep, a pause or a lost network erases no count.
func (v *vault) lostMemory(m *member, from, to time.Duration) bool {
	// A fault is recorded before it strikes, and the program may take a few more messages before it is dead.
	return v.crashed(m.machine, from, to) || slices.ContainsFunc(m.faults, func(f fault) bool {
		return f.from <= to && from <= f.to && slices.Contains([]string{record.Kill, record.Wipe, record.Restore}, f.kind)
	})
}
