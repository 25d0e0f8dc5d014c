package records

import (
	"errors"
	"slices"
	"strings"
)

// inUse describes the records outside the trash: the path that each claims, whether it has it, and its values.
// It gives no path for those whose IDs are in nameless.
func inUse(all map[string]sight, nameless ...string) (records []string) {
	for path, r := range all {
		switch {
		case r.Trashed || len(r.values) == 0:
		case slices.Contains(nameless, r.ID):
			records = append(records, r.String())
		default:
			holder := all[claimed(path)]
			rival := holder.ID != r.ID && len(holder.values) > 0 && !slices.Contains(nameless, holder.ID)
			records = append(records, claimed(path)+map[bool]string{true: "~"}[rival]+r.String())
		}
	}
	slices.Sort(records)
	return records
}

// undo returns the edit that it made, or "" and whether it had a reason to make none.
func (m *model) undo(o *owner, edits ...string) (edit string, excused bool) {
	m.say("  undoes %d edits, from %v", len(edits), look(o.State))
	before := currentValues(o.State)
	draft, err := o.Undo(o.now, o.random, edits...)
	if err != nil && strings.Contains(err.Error(), "nothing was changed") {
		if !m.settled {
			m.Fatalf("with nothing accepted, it is refused: %v", err)
		}
		return "", true
	}
	if errors.Is(err, ErrNotFound) && (o.bases != nil || o.Purges() != nil) {
		return "", true // The earlier value may be forgotten or purged.
	}
	if edit = m.do(o, "", nil, draft, err); edit != "" {
		after := currentValues(o.State)
		made := m.writes[edit]
		for value := range before {
			// It may write a value again, in place of what that had replaced.
			if made.replaced = append(made.replaced, m.writes[value].replaced...); !after[value] {
				made.replaced = append(made.replaced, value)
			}
		}
		m.writes[edit] = made
	}
	return edit, err != nil && strings.Contains(err.Error(), "a purge cannot")
}

// editAndUndo requires that an undo which follows its edits at once gives back all that was in use.
func (m *model) editAndUndo(o *owner) {
	before, seq := look(o.State), o.seq
	regrouped, borrowed := false, heldNames(o.State)
	for i := range 1 + m.IntN(4) {
		was := twinsShownAsOne(o.State)
		command := oneOf(m, m.saveForm, m.accept, m.importEntry, m.anyEdit, m.anyEdit, m.anyEdit, m.anyEdit, m.anyEdit)
		if i == 0 && o.Held() != nil && m.IntN(2) == 0 {
			command = m.accept
		}
		command(o)
		now := twinsShownAsOne(o.State)
		for pair, one := range was {
			regrouped = regrouped || now[pair] != one
		}
	}
	var edits []string
	for _, b := range o.batches {
		if b.Author == o.id && b.Seq > seq {
			edits = append(edits, b.Rev.String())
		}
	}
	if _, excused := m.undo(o, edits...); excused {
		return
	}
	if regrouped { // Undo neither joins nor parts twins, so only the values come back.
		after := valuesInUse(look(o.State))
		lost := slices.DeleteFunc(valuesInUse(before), func(v string) bool { return slices.Contains(after, v) })
		equal(m, "values missing after undo", len(lost), 0)
		return
	}
	// Nor does it write a held path, so a record that went by one which has been settled since may have another.
	still := heldNames(o.State)
	settled := slices.DeleteFunc(borrowed, func(id string) bool { return slices.Contains(still, id) })
	equal(m, "records after undo", inUse(look(o.State), settled...), inUse(before, settled...))
}

// heldNames lists the records that have lost their paths to a purge, and go by those of held moves.
func heldNames(s *State) (ids []string) {
	for r := range s.allShown() {
		h := r.heads(nil)
		names := func(w write) bool { return w.key == keyPath && w.value == r.path }
		if r.active() && !h.has(keyPath) && slices.ContainsFunc(r.held(h), names) {
			ids = append(ids, hexID(r.id))
		}
	}
	return ids
}

func twinsShownAsOne(s *State) map[[2]uint64]bool {
	pairs := map[[2]uint64]bool{}
	for _, a := range s.records {
		for b := range s.members(a) {
			if a.shown.visible && b.shown.visible {
				pairs[[2]uint64{a.id, b.id}] = a.shown == b.shown
			}
		}
	}
	return pairs
}

func valuesInUse(all map[string]sight) (values []string) {
	for _, r := range all {
		if !r.Trashed {
			values = append(values, r.all()...)
		}
	}
	return values
}

func (m *model) anyEdit(o *owner) { m.edit(o) }

// undoEarlier undoes any edit in the log. That must leave the other records alone, and can be undone in turn.
func (m *model) undoEarlier(o *owner) {
	log, before := o.Log(0), look(o.State)
	if len(log) == 0 {
		return
	}
	entry := log[min(m.IntN(len(log)), m.IntN(len(log)))]
	m.say("  picks %s of %s %v", entry.Action, entry.Path, entry.Fields)
	edit, _ := m.undo(o, entry.Origin.Rev.String())
	if edit == "" {
		return
	}
	after := map[string]sight{}
	for _, r := range look(o.State) {
		after[r.ID] = r
	}
	equal(m, "number of records after undo", len(after), len(before))
	for path, r := range before {
		if slices.ContainsFunc(log, func(e LogEntry) bool { return e.Origin == entry.Origin && e.Path == path }) {
			continue
		}
		now := after[r.ID]
		equal(m, "a record that the edit did not touch", claimed(now.Path)+now.String(), claimed(path)+r.String())
		if !r.Trashed && path == claimed(path) && now.Path != path && len(now.Rivals) == 0 {
			m.Fatalf("%s has lost its path, with no warning", path)
		}
	}
	if m.IntN(2) == 0 {
		m.checkpoint(o)
	}
	if _, excused := m.undo(o, edit); !excused {
		equal(m, "records after undoing an undo", inUse(look(o.State)), inUse(before))
	}
}
