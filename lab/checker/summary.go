package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// sampleLife is how long a server's sample of connections stands on the timeline.
const sampleLife = 15 * time.Second

func (w *world) report(t *tally) *Report {
	var wakes samples
	wakes.add(t.wakeInRun)
	wakes.add(t.wakeAtSettling)
	r := &Report{
		Name: w.Name, DurationS: w.Duration.Seconds(), Vaults: len(w.vaults), Devices: len(w.devices), Servers: len(w.servers),
		Edits: t.editsDue, FailedEdits: t.failedEdits, Undelivered: t.undelivered, Rejections: t.rejections,
		Violations: map[string]int{}, Explained: []Violation{}, Judged: t.judged, Forks: t.forks,

		EditToPeer: t.toPeer[record.Single].latency(), BurstToPeer: t.toPeer[record.Burst].latency(),
		AttachmentToPeer: t.toPeer[record.Attachment].latency(), EditToSynced: t.toSynced.latency(),
		WakeToCurrent: wakes.latency(), PathBackToCurrent: t.pathBack.latency(),
		WakeInRunToCurrent: t.wakeInRun.latency(), WakeAtSettlingToCurrent: t.wakeAtSettling.latency(),
		PathSurelyBackToCurrent: t.pathSurelyBack.latency(), Pairing: t.pairing.latency(), DueToSaved: t.dueToSaved.latency(),

		RelayBackToConnected: t.relayBack.latency(), MailboxBackToConnected: t.mailboxBack.latency(),
		ReturnToCurrent: t.networkBack.latency(), RemovalToPeer: t.removalToPeer.latency(),
		Phases: w.phases(t), VaultsInFull: len(w.vaults) - w.briefVaults,

		UnreachableShare:       ratio(t.together-t.connected, t.together),
		BytesPerEdit:           int(ratio(t.bytes, t.editsMetered)),
		BytesPerEmptyPeriod:    int(ratio(t.emptyPeriodBytes, t.emptyPeriods)),
		PeriodBytesOverFetched: ratio(t.catchUpPeriodBytes, t.fetchedBytes),

		Relay: w.resources(record.Relay), Mailbox: w.resources(record.Mailbox),
		Timeline: w.timeline(t), Faults: w.episodes(), Liars: w.liars(t),
	}
	r.priceReturns(t.returns)
	for _, key := range Keys() {
		r.Violations[key] = 0
		r.Judged[key] += 0
	}
	for _, kind := range []string{diverged, equivocation, serverFault, serverReset, stale} {
		r.Forks[kind] += 0
	}
	slices.SortFunc(t.violations, earliest)
	for _, v := range t.violations {
		if r.Violations[v.Key]++; r.Violations[v.Key] <= explainedPerKey {
			r.Explained = append(r.Explained, v)
		}
	}
	r.CutOff = append([]CutOff{}, t.cutOff...)
	slices.SortFunc(r.CutOff, func(a, b CutOff) int {
		return cmp.Or(cmp.Compare(b.LongestS, a.LongestS), cmp.Compare(a.Vault, b.Vault))
	})
	r.Stranded = append([]Stranded{}, t.stranded...)
	slices.SortFunc(r.Stranded, func(a, b Stranded) int { return cmp.Or(b.Wakes-a.Wakes, b.Honest-a.Honest, a.Vault-b.Vault) })
	slices.Sort(t.gaps)
	r.Gaps = append([]string{}, slices.Compact(t.gaps)...)
	for _, f := range w.files {
		each(f.Events, func(_ time.Duration, s *record.Sizes) {
			r.MaxStatementBytes, r.MaxAntiRollbackBytes = max(r.MaxStatementBytes, s.Statement), max(r.MaxAntiRollbackBytes, s.State)
		})
	}
	return r
}

func ratio[T int | int64](a, b T) float64 {
	if b == 0 {
		return 0
	}
	return float64(a) / float64(b)
}

func (w *world) resources(role string) (r Resources) {
	var cpu time.Duration
	for _, s := range w.servers {
		if s.role != role {
			continue
		}
		r.Servers++
		var last time.Duration
		for _, e := range s.events {
			switch b := e.Body.(type) {
			case *record.Healed:
				if b.Kind == record.Kill || b.Kind == record.Wipe || b.Kind == record.Restore {
					last = 0 // a new process
				}
			case *record.Usage:
				r.PeakRSSBytes, r.PeakConnections = max(r.PeakRSSBytes, b.RSS), max(r.PeakConnections, b.Connections)
				if b.CPU < last {
					last = 0
				}
				cpu, last = cpu+b.CPU-last, b.CPU
			}
		}
	}
	r.CPUSeconds = cpu.Seconds()
	return r
}

func (w *world) timeline(t *tally) []Moment {
	moments := make([]Moment, len(t.steps))
	for i, s := range t.steps {
		l := distribution(s.took)
		moments[i] = Moment{AtS: (time.Duration(i) * t.stride).Seconds(), Edits: s.edits, Online: s.online,
			Deliveries: l.N, P50: l.P50, P99: l.P99, Max: l.Max}
	}
	for _, s := range w.servers {
		var usage []timed[*record.Usage]
		each(s.events, func(at time.Duration, u *record.Usage) { usage = append(usage, timed[*record.Usage]{at, u}) })
		for i := range moments {
			at := time.Duration(i+1) * t.stride
			recent := between(usage, at-sampleLife, at)
			if len(recent) == 0 {
				continue
			}
			last := recent[len(recent)-1]
			if down, ok := s.stopped.around(at); ok && down.from > last.at {
				continue
			}
			if s.role == record.Relay {
				moments[i].RelayConnections += last.body.Connections
				moments[i].RelayCores += coresUsed(recent)
			} else {
				moments[i].MailboxConnections += last.body.Connections
				moments[i].MailboxCores += coresUsed(recent)
			}
		}
	}
	return moments
}

// coresUsed is a process's share of a core between its last two samples.
func coresUsed(usage []timed[*record.Usage]) float64 {
	if len(usage) < 2 {
		return 0
	}
	before, last := usage[len(usage)-2], usage[len(usage)-1]
	return ratio(int64(max(last.body.CPU-before.body.CPU, 0)), int64(last.at-before.at))
}

func (w *world) episodes() []Episode {
	var all []Episode
	note := func(kind, target string, s span) {
		if kind == record.SkewClock || kind == record.Destroy {
			s.to = w.end
		}
		all = append(all, Episode{kind, target, 1, s.from.Seconds(), min(s.to, w.end).Seconds()})
	}
	for _, nodes := range []map[record.Node]*node{w.devices, w.servers} {
		for _, n := range nodes {
			for _, f := range n.faults {
				note(f.kind, cmp.Or(n.role, "device"), f.span)
			}
		}
	}
	for _, faults := range w.outside {
		for i, f := range faults {
			if !slices.Contains(faults[:i], f) {
				note(f.kind, "machine", f.span)
			}
		}
	}
	each(w.general, func(at time.Duration, f *record.Fault) { note(f.Kind, "all", span{at, at}) })
	slices.SortFunc(all, func(a, b Episode) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Target, b.Target), cmp.Compare(a.FromS, b.FromS))
	})
	merged := []Episode{}
	for _, e := range all {
		if i := len(merged) - 1; i >= 0 && merged[i].Kind == e.Kind && merged[i].Target == e.Target && e.FromS < merged[i].FromS+1 {
			merged[i].Count++
			merged[i].UntilS = max(merged[i].UntilS, e.UntilS)
		} else {
			merged = append(merged, e)
		}
	}
	slices.SortStableFunc(merged, func(a, b Episode) int { return cmp.Compare(a.FromS, b.FromS) })
	return merged
}

func (w *world) liars(t *tally) []Liar {
	liars := []Liar{}
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(w.servers))) {
		s, named := w.servers[id], t.named[id]
		slices.SortFunc(named, func(a, b naming) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.device, b.device)) })
		for i, l := range s.lies {
			liar := Liar{Server: id.Index(), Role: s.role, Behaviour: l.behaviour, FromS: l.from.Seconds(), UntilS: l.to.Seconds()}
			forged := false
			each(s.events, func(at time.Duration, d *record.Deed) {
				if l.has(at, d) {
					liar.Deeds, forged = liar.Deeds+d.Count, forged || d.Forged
				}
			})
			window := span{l.from - w.Tolerance, never}
			if i+1 < len(s.lies) {
				window.to = max(l.to, s.lies[i+1].from)
			}
			liar.Caught = catches(named, window, forged)
			liars = append(liars, liar)
		}
	}
	return liars
}

func catches(named []naming, window span, forged bool) []Catch {
	caught := []Catch{}
	counted := map[naming]bool{}
	for _, n := range named {
		once := naming{how: n.how, device: n.device}
		if n.at < window.from || n.at >= window.to || counted[once] || n.doubtful && !forged {
			continue
		}
		counted[once] = true
		if i := slices.IndexFunc(caught, func(c Catch) bool { return c.How == n.how }); i >= 0 {
			caught[i].Devices++
		} else {
			caught = append(caught, Catch{How: n.how, AtS: n.at.Seconds(), Device: n.device.Index(), Devices: 1})
		}
	}
	return caught
}

// has reports whether a deed belongs to this lie.
func (l lie) has(at time.Duration, d *record.Deed) bool {
	return d.Behaviour == l.behaviour && at >= l.from && at <= l.to+promise
}
