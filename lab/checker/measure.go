package checker

import (
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// measureEdits takes a sample for each edit and each device that should receive it.
func (v *vault) measureEdits() {
	shown := map[record.Hash]time.Duration{}
	for _, m := range v.members {
		for _, c := range slices.Backward(m.synced) {
			shown[c.body.Revision] = c.at
		}
	}
	for _, e := range v.edits {
		if v.editsDue++; !v.brief() {
			v.editsMetered++
		}
		v.step(e.Due).edits++
		if e.rev == nil {
			v.failedEdits++
			continue
		}
		v.dueToSaved.wait(e.Due, e.returned, never, never)
		origin, online := e.by.active.around(e.Due)
		acknowledgeable := always // until when some peer stayed online with the origin
		for _, m := range v.members {
			if m == e.by {
				continue
			}
			got := v.gotWhole(m, e.rev)
			if v.settled(m) && m.final != nil && (got == never || !v.covers(m.final.Frontier, e.rev.Ref)) &&
				v.keptBy(v.island(m), e.rev, true) && !v.superseded(e, m.final.Frontier) {
				v.undelivered++
				v.blame(Converged, m, v.end, "never got all of %s, though a copy survived", v.describe(e.rev.Ref))
			}
			if receiver, ok := m.active.around(e.Due); ok && online {
				until := min(origin.to, receiver.to)
				acknowledgeable = max(acknowledgeable, until)
				took := v.toPeer[min(e.Class, record.Attachment)].waitOn(v.possibleFor(e.by, m), e.Due, got, until, v.end)
				if e.Class == record.Single {
					step := v.step(e.Due)
					step.took = append(step.took, took)
				}
			}
		}
		if e.Class == record.Single && acknowledgeable != always {
			at, ok := shown[e.Revision]
			if !ok {
				at = never
			}
			v.toSynced.waitOn(v.possibleFor(e.by, v.members...), e.Due, at, acknowledgeable, v.end)
		}
	}
}

// possibleFor is when m could have reached one of peers, by any honest server or directly.
func (v *vault) possibleFor(m *member, peers ...*member) spans {
	if slices.ContainsFunc(peers, m.mayLinkTo) {
		return spans{{always, never}}
	}
	return v.possible
}

// measureReconnections times every device that is online when a role's first server is back,
// until it has a connection to that role that lasts: a refusal is an answer too.
func (v *vault) measureReconnections() {
	for role, series := range map[string]*samples{record.Relay: &v.relayBack, record.Mailbox: &v.mailboxBack} {
		for _, m := range v.members {
			var connected spans
			for _, c := range m.connections {
				if c.body.Role == role {
					connected = connected.turn(c.body.Up, c.at)
				}
			}
			connected = slices.DeleteFunc(connected, func(s span) bool { return s.to-s.from < lag })
			for _, back := range v.running[role] {
				session, online := m.active.around(back.from)
				if !online || back.from <= 0 || back.from >= v.end {
					continue
				}
				done := never
				if i := connected.next(back.from); i < len(connected) {
					done = connected[i].from
				}
				series.wait(back.from, done, min(session.to, back.to), v.end)
			}
		}
	}
}

// measureWakes covers the workload's online periods.
func (v *vault) measureWakes() {
	for _, m := range v.members {
		for i := range v.steps {
			if _, ok := m.online.around(time.Duration(i) * v.stride); ok {
				v.steps[i].online++
			}
		}
		for _, w := range m.wakes {
			if session, ok := m.active.around(w.at); ok && w.at > 0 {
				v.measureCatchUp(m, w, session)
				v.measurePeriod(m, w, session)
			}
		}
	}
}

// measureCatchUp times a wake that lacked something, from when it was due.
func (v *vault) measureCatchUp(m *member, w *wake, session span) {
	done := v.currentAt(m, w.at)
	if done == w.at {
		return
	}
	part := &v.wakeInRun
	if w.at >= v.Duration-v.Spread {
		part = &v.wakeAtSettling
	}
	part.waitOn(v.possibleFor(m, v.members...), w.at-w.overdue, done, session.to, v.end)
}

// measureNetworkBack times each device that lacked something when its own network came back, before the run settled.
func (v *vault) measureNetworkBack() {
	for _, m := range v.members {
		for _, f := range m.faults {
			session, online := m.active.around(f.to)
			if f.kind != record.Offline || !online || f.to >= v.Duration-v.Spread {
				continue
			}
			if done := v.currentAt(m, f.to); done > f.to {
				v.networkBack.waitOn(v.possibleFor(m, v.members...), f.to, done, session.to, v.end)
			}
		}
	}
}

// measureRemovals takes a sample for each removal and each device that stays paired and was online with its signer.
func (v *vault) measureRemovals() {
	for _, r := range v.removals {
		origin, online := r.by.active.around(r.at)
		for _, m := range v.members {
			if receiver, ok := m.active.around(r.at); ok && online && r.rev != nil && m != r.by && m.key != r.key {
				v.removalToPeer.waitOn(v.possibleFor(r.by, m), r.at, v.got(m, r.rev), min(origin.to, receiver.to), v.end)
			}
		}
	}
}

// currentAt is when, from t on, the device first held what each peer held when
// last online by t. A peer's last second may not have been sent, so it counts only if it came before that peer was back.
// What never came because the peer had lost its disk by t is left out. The peer's removal ends the wait for the rest.
func (v *vault) currentAt(m *member, t time.Duration) time.Duration {
	done := t
	for _, peer := range v.members {
		if peer == m || peer.out <= t {
			continue
		}
		for _, s := range slices.Backward(peer.active.within(always, t+1)) {
			asOf := t
			if s.to <= t {
				asOf = s.to - lag
				f := peer.frontierAt(s.to - 1)
				if at := v.caughtUp(m, t, f); at != never && !peer.active.touches(t, at) && !v.onlySeeded(f) {
					done = max(done, at)
				}
			}
			if asOf >= s.from {
				if f := peer.frontierAt(asOf); !v.onlySeeded(f) {
					if at := v.caughtUp(m, t, f); at != never {
						done = max(done, at)
					} else if !peer.lostDisk(asOf, t) {
						done = max(done, peer.out)
					}
				}
				break
			}
		}
	}
	return done
}

// measurePeriod counts the bytes of a whole online period.
func (v *vault) measurePeriod(m *member, w *wake, session span) {
	if period, _ := m.present.around(w.at); session.to < period.to || w.wrote || w.bytes == 0 {
		return // cut short by a fault, or spent partly on uploads
	}
	if len(w.fetched) == 0 && w.ended {
		v.emptyPeriods++
		v.emptyPeriodBytes += w.bytes
	}
	if slices.ContainsFunc(w.fetched, func(r *revision) bool { return r.first < w.at }) {
		v.catchUpPeriodBytes += w.bytes
		for _, r := range w.fetched {
			v.fetchedBytes += r.Size
			if r.edit != nil {
				v.fetchedBytes += r.edit.AttachedBytes
			}
		}
	}
}

// measurePathBack times the catch-up when a fault or a lie stops keeping two
// devices apart: from when the path may have been back, and from when it certainly was.
func (v *vault) measurePathBack(from, to *member, path span) {
	earliest := v.mayHaveEnded(path.from)
	for _, m := range []*member{from, to} {
		period, _ := m.present.around(path.from)
		if path.from <= 0 || path.from < max(period.from, m.ready)+lag {
			return // a wake or a pairing, which are measured apart
		}
		earliest = max(earliest, period.from, m.ready)
	}
	sample := func(s *samples, back time.Duration) {
		if f := from.frontierAt(back); !v.onlySeeded(f) {
			if done := v.caughtUp(to, back, f); done > back {
				s.wait(back, done, path.to, v.end)
			}
		}
	}
	sample(&v.pathBack, earliest)
	sample(&v.pathSurelyBack, path.from)
}
