package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/reports/findings"
	"keystead.example/keystead/internal/vault/reports/status"
)

// expect checks one fact on each of some devices.
func (l *line) expect() error {
	devices, name := l.someDevices(), l.word()
	fact := facts[name]
	if devices == nil || fact == nil && name != "agree" {
		fail("script", "unknown device or fact")
	}
	return each(l, devices, func(d *device, l *line) error {
		if !d.running() {
			fail("script", "%s is not running", d.name)
		}
		if name == "agree" {
			return l.agree(d, devices[0])
		}
		got := fact(d, l)
		if want := strings.Join(l.words, " "); got != want {
			return fmt.Errorf("%s has %s", d.name, got)
		}
		return nil
	})
}

// A fact reads its arguments and answers in words, which must be the rest of the line.
var facts = map[string]func(*device, *line) string{
	"value": func(d *device, l *line) string {
		path, field := splitField(l.word())
		return d.values(path, field)
	},
	"record": func(d *device, l *line) string { return d.values(l.word(), "") },
	"history": func(d *device, l *line) string {
		var values []string
		history, _ := must(d.core.Replica.Records()).History(l.word())
		for _, v := range history {
			if d.w.values[v.Value] != nil {
				values = append(values, v.Value)
			}
		}
		return list(values)
	},
	"held": func(d *device, _ *line) string {
		var values []string
		for _, v := range must(d.core.Replica.Records()).Held() {
			if d.w.values[v.Value] != nil {
				values = append(values, v.Value)
			}
		}
		return list(values)
	},
	"records": func(d *device, _ *line) string {
		state, err := d.core.Replica.Records()
		if err != nil {
			return "none"
		}
		count, _, _ := state.Counts()
		return fmt.Sprint(count)
	},
	"conflicts":  func(d *device, _ *line) string { return fmt.Sprint(d.core.Status().Conflicts) },
	"warns":      func(d *device, _ *line) string { return yes(warns(d.core)) },
	"local-only": func(d *device, _ *line) string { return fmt.Sprint(d.core.Replica.Acks.LocalOnly()) },
	"missing":    func(d *device, _ *line) string { return fmt.Sprint(d.core.Replica.Contact.Missing()) },
	"to-come":    func(d *device, _ *line) string { return fmt.Sprint(d.core.Status().MissingChunks) },
	"joined":     func(d *device, _ *line) string { return yes(d.core.Joined()) },
	"restored":   func(d *device, _ *line) string { return yes(d.core.Status().Restored) },
	"erased":     func(d *device, _ *line) string { return yes(!d.disk.erased.empty()) },
	"holes":      func(d *device, _ *line) string { return fmt.Sprint(d.disk.holes.count()) },
	"attic":      func(d *device, _ *line) string { return yes(len(d.disk.attic) > 0) },
	"snapshots":  func(d *device, _ *line) string { return fmt.Sprint(d.disk.checkpoints.count()) },
	// How many it holds, whole or as links.
	"checkpoints": func(d *device, _ *line) string {
		held := slices.Collect(d.w.in(d.disk.holds))
		return fmt.Sprint(len(slices.DeleteFunc(held, func(r *revision) bool { return r.Kind != format.Checkpoint })))
	},
	"fooled":    func(d *device, _ *line) string { return yes(d.fooled) },
	"done":      func(d *device, _ *line) string { return yes(d.core.Scheduler.Idle()) },
	"paired":    func(d *device, _ *line) string { return d.members(membership.Paired) },
	"suspended": func(d *device, _ *line) string { return d.members(membership.Suspended) },
	"route":     func(d *device, l *line) string { return d.view(l).Route },
	"current":   func(d *device, l *line) string { return yes(d.view(l).Current) },
	"skewed":    func(d *device, l *line) string { return yes(d.view(l).Skew != 0) },
	// What another device handed over, as AUTHOR:EDITS:HELD.
	"brought": func(d *device, l *line) string {
		var counts []string
		brought, _ := d.core.Replica.Carried.HandedOver(d.view(l).ID)
		for _, b := range brought {
			counts = append(counts, fmt.Sprintf("%s:%d:%d", baseName(b.Name), b.Edits, b.Held))
		}
		return list(counts)
	},
	"pending": func(d *device, l *line) string {
		var names []string
		for _, id := range d.view(l).Pending {
			names = append(names, l.name(id))
		}
		return list(names)
	},
	"uses": func(d *device, l *line) string {
		servers := l.someServers()
		routes := slices.DeleteFunc(d.wanted(), func(r *route) bool { return !slices.Contains(servers, r.server) })
		if len(routes) > 0 && !slices.ContainsFunc(routes, func(r *route) bool { return !d.core.Scheduler.OnStandby(r.path) }) {
			return "standby"
		}
		return yes(len(routes) > 0)
	},
	"finding": func(d *device, l *line) string { return yes(d.raised(findings.Kind(l.word()), l.word(), false)) },
	// The kinds of warning and alarm that stand.
	"alarms": func(d *device, _ *line) string {
		var kinds []string
		for _, f := range d.core.Replica.Findings.Newest() {
			if f.Kind.Severity() > findings.Info && !f.Resolved {
				kinds = append(kinds, string(f.Kind))
			}
		}
		return list(kinds)
	},
}

func yes(b bool) string { return map[bool]string{true: "yes", false: "no"}[b] }

func list(words []string) string {
	if len(words) == 0 {
		return "none"
	}
	slices.Sort(words)
	return strings.Join(slices.Compact(words), " ")
}

// values lists what the owner wrote that a record shows.
func (d *device) values(path, field string) string {
	state, err := d.core.Replica.Records()
	if errors.Is(err, replica.ErrJoining) {
		return "none"
	}
	return list(slices.DeleteFunc(shown(must(state, err), path, field), func(v string) bool { return v == "" || d.w.values[v] == nil }))
}

func (d *device) members(standing membership.Standing) string {
	var names []string
	for _, m := range d.core.Replica.Roster().Members {
		if m.Standing() == standing && !m.Paper {
			names = append(names, baseName(m.Name))
		}
	}
	return list(names)
}

// baseName returns a member's name without the number of a renewal.
func baseName(name string) string {
	base, _, _ := strings.Cut(name, "-")
	return base
}

// view returns what the device knows of the one that the line names next.
func (d *device) view(l *line) status.DeviceStatus {
	other := l.device(l.word())
	for _, s := range d.core.Status().Devices {
		if other != nil && s.ID == other.id {
			return s
		}
	}
	fail("script", "%s does not know that device", d.name)
	return status.DeviceStatus{}
}

// raised reports whether the device has a finding about a subject, or with "" about any.
func (d *device) raised(kind findings.Kind, subject string, resolvedToo bool) bool {
	return slices.ContainsFunc(d.core.Replica.Findings.Newest(), func(f findings.Finding) bool {
		return f.Kind == kind && (resolvedToo || !f.Resolved) && (subject == "" || slices.Contains(d.w.subjects(f), subject))
	})
}
