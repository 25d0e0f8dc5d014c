package checker

import (
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// This file holds the logs of rejections against what liars sent. A liar counts its forgeries
// about once a second, but cannot tell whom they went to, nor whether that device was still there.

// strayForgeries is how many of a lie's forgeries may have met a connection that was just closing.
const strayForgeries = 2

// countEvery is the documented time for which a device may keep a count of rejections in memory.
const countEvery = 10 * time.Second

const flood = "flood"

// batch names one count of a server's forgeries.
type batch struct {
	server record.Node
	index  int
}

// audience counts the devices that a batch may have gone to, and those that stayed to log it.
type audience struct{ all, steady int }

// countAudience adds the vault's devices to the audience of each batch, and notes the server that each rejection names.
func (v *vault) countAudience() {
	for _, m := range v.members {
		for _, r := range m.rejected {
			afterRemoval := slices.ContainsFunc(v.removals, func(o *removal) bool { return o.at <= r.at })
			v.name(r.body.From, naming{rejected, m.id, r.at, r.body.Count, afterRemoval})
		}
		for n, linked := range m.links {
			s := v.servers[n]
			if s == nil || len(s.forgeries) == 0 {
				continue
			}
			// A device that a fault struck keeps its connections, as far as the server can tell.
			exposed := linked.and(union(m.present, m.stopped, m.cutOff))
			steady := linked.and(m.active).and(union(s.stopped, s.cutOff).not())
			for i, d := range s.forgeries {
				from, to := d.at-2*lag-v.world.Tolerance, d.at+lag+v.world.Tolerance
				if exposed.touches(from, to) {
					a := v.audiences[batch{n, i}]
					if a.all++; steady.throughout(from, to+unread(d.body)) && !v.lostMemory(m, from, to+countEvery) {
						a.steady++
					}
					v.audiences[batch{n, i}] = a
				}
			}
		}
	}
}

// lostMemory reports whether the device died between from and to. Sleep, a pause or a lost network erases no count.
func (v *vault) lostMemory(m *member, from, to time.Duration) bool {
	return m.sufferedBetween(from, to, record.Kill, record.Wipe, record.Restore) || v.crashed(m.machine, from, to)
}

// unread is how long forgeries may wait in a socket. A flood sends more than a device can read.
func unread(d *record.Deed) time.Duration {
	if d.Behaviour == flood {
		return promise
	}
	return 0
}

// checkForgeriesLogged demands a log entry for every forgery of a batch whose whole audience
// stayed. Of any other batch, it demands half of the share that falls to those who stayed.
// If some vaults are recorded in brief, the audience is only a sample, and so never known to be whole.
func (w *world) checkForgeriesLogged(t *tally) {
	loggedInBrief := map[record.Node][]naming{}
	each(w.general, func(at time.Duration, r *record.Rejected) {
		loggedInBrief[r.From] = append(loggedInBrief[r.From], naming{how: rejected, at: at, count: r.Count})
		t.rejections += r.Count
	})
	for _, s := range w.servers {
		for _, l := range s.lies {
			sent, owed, logged := 0, 0.0, 0
			for i, d := range s.forgeries {
				if !l.has(d.at, d.body) {
					continue
				}
				sent += d.body.Count
				if a := t.audiences[batch{s.id, i}]; a.all > 0 && a.steady == a.all && w.briefVaults == 0 {
					owed += float64(d.body.Count)
				} else {
					owed += float64(d.body.Count) * ratio(a.steady, 2*a.all)
				}
			}
			if sent <= strayForgeries {
				continue
			}
			for _, n := range slices.Concat(t.named[s.id], t.named[record.Nobody], loggedInBrief[s.id], loggedInBrief[record.Nobody]) {
				if n.how == rejected && n.at >= l.from-w.Tolerance && n.at <= l.to+promise {
					logged += n.count
				}
			}
			due := max(int(owed)-strayForgeries, 1)
			if t.judged[Authentic] += due; logged < due {
				t.violate(Authentic, s, l.from, "%v sent forged data %d times (%s), and devices logged %d rejections, not %d or more", s.id, sent, l.behaviour, logged, due)
			}
		}
	}
}

// has reports whether a deed belongs to this lie.
func (l lie) has(at time.Duration, d *record.Deed) bool {
	return d.Behaviour == l.behaviour && at >= l.from && at <= l.to+promise
}
