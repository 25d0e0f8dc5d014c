package recordstest

import (
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

// ImportAsFormer stores what release 0.8.0 stored for a changed item: updates of some fields, and for each of some others
// a rival beside the record's own value. An empty value is a removal.
func (d *Device) ImportAsFormer(path string, updates, rivals map[string]string) string {
	cell := func(name, value string) codec.Cell {
		if value == "" {
			return codec.UnsetCell(string(rune(codec.TagField)) + name)
		}
		return codec.FieldCell(name, value)
	}
	return d.Save(edit.Draft(d.State, d.Now, d.Random, func(e *edit.Editor) error {
		r := d.Lookup(path)
		h := r.Heads(nil)
		var updated, absent, beside []edit.Staged
		for name, value := range updates {
			updated, e.Flags = append(updated, edit.Over(h, cell(name, value))), codec.ChangeImported
		}
		for name, value := range rivals {
			w := edit.Staged{Cell: cell(name, value), Fresh: true}
			w.Flags |= codec.WriteRival
			for _, old := range h.Of(w.Key) {
				if old.IsRival() {
					w.Replaces = append(w.Replaces, old.Of.ID())
				}
			}
			if beside = append(beside, w); len(h.Of(w.Key)) == 0 {
				absent = append(absent, edit.Staged{Cell: codec.UnsetCell(w.Key), Fresh: true})
			}
		}
		e.Change(r, updated, nil)
		e.Emit(e.Header(r.ID(), 1), absent, nil)
		header := e.Header(r.ID(), 2)
		header.Flags = codec.ChangeImported
		e.Emit(header, beside, nil)
		return nil
	}))
}

// Keep settles a record's conflicts with a file, as `resolve --keep imported` or `--keep current` does. It returns "" if it has none.
func (d *Device) Keep(path string, imported bool) string {
	d.T.Helper()
	var choices []edit.Choice
	for _, c := range d.ConflictsAt(path) {
		for _, v := range c.Values {
			if imported && v.Rival || !imported && v.Current {
				choices = append(choices, edit.Choice{ID: v.ID, Base: c.Version})
				break
			}
		}
	}
	return d.Save(edit.Resolve(d.State, d.Now, d.Random, choices...))
}
