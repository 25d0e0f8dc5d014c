package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

// edit saves a draft, and tells the model of it once it is durable. noted may be nil.
func (d *device) edit(noted *write, draft func(state *records.State, now int64) (records.Draft, error)) error {
	return d.command(func(c *core.Core) error {
		state, err := c.Replica.Records()
		if err != nil {
			return err
		}
		made, err := draft(state, d.wall().UnixMilli())
		if err != nil {
			return err
		}
		hash, err := c.Replica.Save(made)
		if err == nil && noted != nil && len(made.Bodies) > 0 {
			noted.device, noted.hash, d.saving = d, hash, append(d.saving, noted)
			noted.changes, noted.parents = changesOf(made, "")
		}
		return err
	})
}

// splitField reads PATH or PATH.FIELD.
func splitField(text string) (path, field string) {
	path, field, ok := strings.Cut(text, ".")
	if !ok {
		field = "password"
	}
	return path, field
}

func (d *device) put(target, value string) error {
	if d.w.values[value] != nil {
		fail("script", "the value %q has been used before", value)
	}
	path, field := splitField(target)
	noted := &write{path: path, value: value}
	able := d.running() && !d.locked && !d.core.Replica.Joining() && d.core.Replica.Self().Paired()
	err := d.edit(noted, func(state *records.State, now int64) (records.Draft, error) {
		made, err := edit.Put(state, now, d.random, edit.Change{Path: path, Set: map[string]string{field: value}})
		// A held value is replaced only by a change to its field that names it as a parent.
		_, noted.parents = changesOf(made, field)
		named := slices.DeleteFunc(held(state, path, field), func(v string) bool { return !noted.names(d.w.values[v]) })
		noted.replaces = d.w.seen(append(shown(state, path, field), named...))
		noted.overDelete = slices.Contains(held(state, path, records.FieldState), "deleted")
		noted.undeletes = slices.Contains(shown(state, path, records.FieldState), "deleted")
		noted.uproots = slices.Contains(shown(state, path, field), plantedValue)
		return made, err
	})
	// Random scripts only try their commands, so a device that refused every save would pass them.
	if able && err != nil && !errors.Is(err, errCrashed) && d.w.honest(d) {
		fail("refused", "%s is paired and unlocked, and cannot save: %v", d.name, err)
	}
	return err
}

// open notes the version of a record that the owner is looking at.
func (d *device) open(l *line) error {
	return d.edit(nil, func(state *records.State, _ int64) (records.Draft, error) {
		r, err := state.Get(l.word())
		d.form = r
		return records.Draft{}, err
	})
}

// save sets a field in the version that open noted.
func (d *device) save(l *line) error {
	field, noted := l.word(), &write{path: d.form.Path, value: l.word()}
	noted.replaces = l.seen([]string{d.form.Fields[field]})
	return d.edit(noted, func(state *records.State, now int64) (records.Draft, error) {
		return edit.Put(state, now, d.random, edit.Change{Path: d.form.Path, Set: map[string]string{field: noted.value}, Base: d.form.Version})
	})
}

func (d *device) unique() string { return fmt.Sprintf("%s%x", d.name, d.random.Uint64()>>24) }

func (d *device) set(l *line) error { return d.put(l.word(), l.optional(d.unique())) }

// edits makes a number of new records, each of about the size given.
func (d *device) edits(l *line) (err error) {
	count, padding := l.number(), strings.Repeat("-", parseSize(l.optional("0")))
	for ; count > 0 && err == nil; count-- {
		name := d.unique()
		err = d.put(name, name+padding)
	}
	return err
}

func (d *device) attach(l *line) error {
	noted := &write{path: l.word(), value: l.word(), file: make([]byte, l.number())}
	must(d.random.Read(noted.file))
	return d.edit(noted, func(state *records.State, now int64) (records.Draft, error) {
		if err := edit.CanAttach(state, noted.path, noted.value); err != nil {
			return records.Draft{}, err
		}
		f := must(codec.Seal(bytes.NewReader(noted.file), d.random, func(chunk []byte) error {
			d.core.Replica.Stock.PutChunk(chunk)
			return nil
		}))
		return edit.Attach(state, now, d.random, noted.path, noted.value, f)
	})
}

func (d *device) detach(l *line) error {
	noted, name := &write{path: l.word()}, l.word()
	noted.replaces = l.seen([]string{name})
	return d.edit(noted, func(state *records.State, now int64) (records.Draft, error) {
		return edit.Detach(state, now, d.random, noted.path, name)
	})
}

func (d *device) delete(l *line) error {
	noted := &write{path: l.word(), trashes: true}
	return d.edit(noted, func(state *records.State, now int64) (records.Draft, error) {
		noted.replaces, noted.alongside = l.seen(shown(state, noted.path, "")), held(state, noted.path, "")
		return edit.Delete(state, now, d.random, noted.path)
	})
}

func (d *device) purge(l *line) error {
	noted := &write{path: l.word()}
	return d.edit(noted, func(state *records.State, now int64) (records.Draft, error) {
		noted.replaces = l.seen(slices.Concat(shown(state, noted.path, ""), trashed(state, noted.path), held(state, noted.path, "")))
		if state.Lacks() != nil {
			noted.replaces = d.w.withAncestors(noted.replaces)
		}
		// A held value at this path may have been written over one that is shown as another record's.
		for _, r := range state.List(false) {
			if r.Path != noted.path {
				elsewhere := shown(state, r.Path, "")
				noted.replaces = slices.DeleteFunc(noted.replaces, func(old *write) bool { return slices.Contains(elsewhere, old.value) })
			}
		}
		noted.buries = d.behindPlanted(state, noted)
		noted.replaces = append(noted.replaces, noted.buries...)
		return edit.Purge(state, now, d.random, noted.path)
	})
}

// withAncestors adds to some writes all that they descend from.
func (w *world) withAncestors(writes []*write) []*write {
	for i := 0; i < len(writes); i++ {
		for _, old := range w.writes {
			if writes[i].names(old) && !slices.Contains(writes, old) {
				writes = append(writes, old)
			}
		}
	}
	return slices.DeleteFunc(writes, func(old *write) bool { return old.value == "" })
}

func (d *device) rename(l *line) error {
	return d.edit(nil, func(state *records.State, now int64) (records.Draft, error) {
		return edit.Move(state, now, d.random, l.word(), l.word())
	})
}

// choose makes a value current that is held or in conflict.
func (d *device) choose(l *line) error {
	value, noted := l.word(), new(write)
	err := d.edit(nil, func(state *records.State, now int64) (records.Draft, error) {
		values := state.Held()
		for _, c := range state.Conflicts() {
			values = append(values, c.Values...)
		}
		for _, v := range values {
			if v.Value == value {
				noted.replaces = l.seen(shown(state, v.Path, v.Field))
				return edit.Choose(state, now, d.random, v.ID)
			}
		}
		return records.Draft{}, errors.New("that value is neither held nor in conflict")
	})
	for _, old := range noted.replaces {
		old.rejected = old.rejected || err == nil && old.value != value
	}
	return err
}
