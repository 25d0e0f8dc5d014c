package sim

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// What docs/security.md concedes to a member that lies. Every other check stands.

// behindPlanted returns the writes that a purge erases with a record's history, and that the owner would have been shown
// but for a false checkpoint which has planted passwords over them.
func (d *device) behindPlanted(state *records.State, purge *model.Write) []*model.Write {
	var covered model.Set
	for k := range d.w.model.In(d.w.model.FalsehoodsIn(d.Disk.Used)) {
		if d.w.model.Planting[k.Chunks[0]] {
			covered = covered.Union(k.Past)
		}
	}
	var values []string
	history, _ := state.History(purge.Path) // The purge refuses a path that has no record.
	for _, v := range history {
		if old := d.w.model.Values[v.Value]; old != nil && v.Field == "password" && covered.Has(old.Revision) {
			values = append(values, v.Value)
		}
	}
	return slices.DeleteFunc(d.w.model.Seen(values), func(old *model.Write) bool {
		return slices.Contains(purge.Replaces, old) || old.ReplacedIn(covered)
	})
}

// recoverable reports whether the paper key brings back a value from what a survivor has stored or erased.
// A false checkpoint may have replaced the value first, and it is then found in its live record's history. That counts
// only on a survivor whose own records rest on a false checkpoint over the value's revision.
func (w *world) recoverable(r *model.Revision, value string) bool {
	for _, d := range w.survivors() {
		var attic []txn.AtticFile
		for _, file := range d.Disk.Attic {
			attic = append(attic, txn.AtticFile{Name: file.Name, Data: file.Data})
		}
		vanished, _, err := d.Core.Replica.Past.Vanished(w.model.Paper, slices.Values(attic))
		draft, _, err := env.Must(vanished, err).Unpurge(0, bytes.NewReader(make([]byte, 16)), transfer.Unpurging{Holds: func(format.Hash) bool { return true }})
		state := env.Must(records.Load(nil, nil))
		for _, b := range env.Must(draft, err).Bodies {
			state.Apply(records.Batch{Body: b.Data})
		}
		current, trash := model.Everything(state)
		if slices.Contains(slices.Concat(current, trash), value) || inHistory(state, value) ||
			w.model.Forfeit(d.Device).Has(r) && inHistory(env.Must(d.Core.Replica.Records()), value) {
			return true
		}
	}
	return false
}

func inHistory(state *records.State, value string) bool {
	return slices.ContainsFunc(state.Paths(true), func(path string) bool {
		return slices.ContainsFunc(env.Must(state.History(path)), func(v records.Value) bool { return v.Value == value })
	})
}
