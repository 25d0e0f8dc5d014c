package keystead_test

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"keystead.example/keystead"
)

// shown is all that an unlocked device tells its owner. testdata/release-5 has it as that release gave it.
type shown struct {
	// Values has a line for each field and attachment, and Past one for each value in a history, conflicts included.
	Values, Past, Held, Conflicts []string
	Trashed, Archived             []string
	Devices                       map[string]keystead.DeviceState // by name and ID
	Standing                      keystead.DeviceState
	Alarms                        []string
	LocalOnly, AwaitHistory       int
	Attic                         bool
}

func valueLine(path, field, value string) string { return fmt.Sprintf("%s %s=%s", path, field, value) }

func valueLines(values []keystead.Value) (lines []string) {
	for _, v := range values {
		if !v.Unset {
			lines = append(lines, valueLine(v.Path, v.Field, v.Value))
		}
	}
	return lines
}

func (w *world) shown(d *device) (s shown) {
	w.Helper()
	list, err := d.List(true)
	w.ok(err)
	for _, listed := range list {
		w.addRecord(&s, d, listed.Path)
	}
	held, err := d.Held()
	w.ok(err)
	status := w.status(d)
	s.Held, s.Devices, s.Attic = valueLines(held), map[string]keystead.DeviceState{}, len(w.atticFiles(d)) > 0
	s.Standing, s.LocalOnly, s.AwaitHistory = status.Standing, status.LocalOnly, status.AwaitHistory
	for _, p := range status.Devices {
		s.Devices[p.Name+" "+p.ID[:8]] = p.State
	}
	for _, f := range status.Alarms {
		s.Alarms = append(s.Alarms, f.Kind)
	}
	for _, lines := range [][]string{s.Values, s.Past, s.Held, s.Conflicts, s.Alarms} {
		slices.Sort(lines)
	}
	return s
}

func (w *world) addRecord(s *shown, d *device, path string) {
	w.Helper()
	r, err := d.Inspect(path)
	w.ok(err)
	for field, value := range r.Fields {
		s.Values = append(s.Values, valueLine(path, field, value))
	}
	for _, a := range r.Attachments {
		sum := sha256.New()
		w.ok(d.ReadAttachment(path, a.Name, sum))
		s.Values = append(s.Values, fmt.Sprintf("%s file %s=%.8x", path, a.Name, sum.Sum(nil)))
	}
	for _, field := range r.Conflicts {
		s.Conflicts = append(s.Conflicts, path+" "+field)
	}
	if r.Trashed {
		s.Trashed = append(s.Trashed, path)
	}
	if r.Archived {
		s.Archived = append(s.Archived, path)
	}
	past, err := d.History(path)
	w.ok(err)
	s.Past = append(s.Past, valueLines(past)...)
}
