package records_test

import (
	"errors"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// inUse describes the records outside the trash: the path that each claims, whether it has it, and its values.
// It gives no path for those whose IDs are in nameless.
func inUse(all map[string]recordstest.Sight, nameless ...string) (records []string) {
	for path, r := range all {
		switch {
		case r.Trashed || len(r.Values) == 0:
		case slices.Contains(nameless, r.ID):
			records = append(records, r.String())
		default:
			holder := all[recordstest.Claimed(path)]
			rival := holder.ID != r.ID && len(holder.Values) > 0 && !slices.Contains(nameless, holder.ID)
			records = append(records, recordstest.Claimed(path)+map[bool]string{true: "~"}[rival]+r.String())
		}
	}
	slices.Sort(records)
	return records
}

// undo returns the edit that it made, or "" and whether it had a reason to make none.
func (m *model) undo(o *owner, edits ...string) (id string, excused bool) {
	m.say("  undoes %d edits, from %v", len(edits), recordstest.Look(o.State))
	before := recordstest.CurrentValues(o.State)
	draft, err := edit.Undo(o.State, o.Now, o.Random, edits...)
	if err != nil && strings.Contains(err.Error(), "nothing was changed") {
		if !m.settled {
			m.Fatalf("with nothing accepted, it is refused: %v", err)
		}
		return "", true
	}
	if errors.Is(err, records.ErrNotFound) && (o.bases != nil || o.Purges() != nil) {
		return "", true // The earlier value may be forgotten or purged.
	}
	if id = m.do(o, "", nil, draft, err); id != "" {
		after := recordstest.CurrentValues(o.State)
		made := m.writes[id]
		for value := range before {
			// It may write a value again, in place of what that had replaced.
			if made.replaced = append(made.replaced, m.writes[value].replaced...); !after[value] {
				made.replaced = append(made.replaced, value)
			}
		}
		m.writes[id] = made
	}
	return id, err != nil && strings.Contains(err.Error(), "a purge cannot")
}

// editAndUndo requires that an undo which follows its edits at once gives back all that was in use.
func (m *model) editAndUndo(o *owner) {
	before, seq := recordstest.Look(o.State), o.Seq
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
	for _, b := range o.Batches {
		if b.Author == o.ID && b.Seq > seq {
			edits = append(edits, b.Rev.String())
		}
	}
	if _, excused := m.undo(o, edits...); excused {
		return
	}
	if regrouped { // Undo neither joins nor parts twins, so only the values come back.
		after := valuesInUse(recordstest.Look(o.State))
		lost := slices.DeleteFunc(valuesInUse(before), func(v string) bool { return slices.Contains(after, v) })
		recordstest.Equal(m, "values missing after undo", len(lost), 0)
		return
	}
	// Nor does it write a held path, so a record that went by one which has been settled since may have another.
	still := heldNames(o.State)
	settled := slices.DeleteFunc(borrowed, func(id string) bool { return slices.Contains(still, id) })
	recordstest.Equal(m, "records after undo", inUse(recordstest.Look(o.State), settled...), inUse(before, settled...))
}

// heldNames lists the records that have lost their paths to a purge, and go by those of held moves.
func heldNames(s *records.State) (ids []string) {
	for r := range s.AllShown() {
		h := r.Heads(nil)
		names := func(w records.Write) bool { return w.Key == codec.KeyPath && w.Value == r.Path() }
		if r.Active() && !h.Has(codec.KeyPath) && slices.ContainsFunc(r.Held(h), names) {
			ids = append(ids, records.HexID(r.ID()))
		}
	}
	return ids
}

func twinsShownAsOne(s *records.State) map[[2]uint64]bool {
	pairs := map[[2]uint64]bool{}
	for _, a := range s.AllTwins() {
		for b := range s.Members(a) {
			if a.ShownAs().Visible() && b.ShownAs().Visible() {
				pairs[[2]uint64{a.ID(), b.ID()}] = a.ShownAs() == b.ShownAs()
			}
		}
	}
	return pairs
}

func valuesInUse(all map[string]recordstest.Sight) (values []string) {
	for _, r := range all {
		if !r.Trashed {
			values = append(values, r.All()...)
		}
	}
	return values
}

func (m *model) anyEdit(o *owner) { m.edit(o) }

// undoEarlier undoes any edit in the log. That must leave the other records alone, and can be undone in turn.
func (m *model) undoEarlier(o *owner) {
	log, before := o.Log(0), recordstest.Look(o.State)
	if len(log) == 0 {
		return
	}
	entry := log[min(m.IntN(len(log)), m.IntN(len(log)))]
	m.say("  picks %s of %s %v", entry.Action, entry.Path, entry.Fields)
	edit, _ := m.undo(o, entry.Origin.Rev.String())
	if edit == "" {
		return
	}
	after := map[string]recordstest.Sight{}
	for _, r := range recordstest.Look(o.State) {
		after[r.ID] = r
	}
	recordstest.Equal(m, "number of records after undo", len(after), len(before))
	for path, r := range before {
		if slices.ContainsFunc(log, func(e records.LogEntry) bool { return e.Origin == entry.Origin && e.Path == path }) {
			continue
		}
		now := after[r.ID]
		recordstest.Equal(m, "a record that the edit did not touch", recordstest.Claimed(now.Path)+now.String(), recordstest.Claimed(path)+r.String())
		if !r.Trashed && path == recordstest.Claimed(path) && now.Path != path && len(now.Rivals) == 0 {
			m.Fatalf("%s has lost its path, with no warning", path)
		}
	}
	if m.IntN(2) == 0 {
		m.checkpoint(o)
	}
	if _, excused := m.undo(o, edit); !excused {
		recordstest.Equal(m, "records after undoing an undo", inUse(recordstest.Look(o.State)), inUse(before))
	}
}
