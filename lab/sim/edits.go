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
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// edit saves a draft, and tells the model of it once it is durable. noted may be nil.
func (d *device) edit(noted *model.Write, draft func(state *records.State, now int64) (records.Draft, error)) error {
	return d.command(func(c *core.Core) error {
		state, err := c.Replica.Records()
		if err != nil {
			return err
		}
		made, err := draft(state, d.Wall().UnixMilli())
		if err != nil {
			return err
		}
		hash, err := c.Replica.Save(made)
		if err == nil && noted != nil && len(made.Bodies) > 0 {
			noted.Device, noted.Hash, d.saving = d.Device, hash, append(d.saving, noted)
			noted.Changes, noted.Parents = model.ChangesOf(made, "")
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
	if d.w.model.Values[value] != nil {
		env.Fail("script", "the value %q has been used before", value)
	}
	path, field := splitField(target)
	noted := &model.Write{Path: path, Value: value}
	able := d.running() && !d.Locked && !d.Core.Replica.Joining() && d.Core.Replica.Self().Paired()
	err := d.edit(noted, func(state *records.State, now int64) (records.Draft, error) {
		made, err := edit.Put(state, now, d.random, edit.Change{Path: path, Set: map[string]string{field: value}})
		// A held value is replaced only by a change to its field that names it as a parent.
		_, noted.Parents = model.ChangesOf(made, field)
		named := slices.DeleteFunc(model.Held(state, path, field), func(v string) bool { return !noted.Names(d.w.model.Values[v]) })
		noted.Replaces = d.w.model.Seen(append(model.Shown(state, path, field), named...))
		noted.OverDelete = slices.Contains(model.Held(state, path, records.FieldState), "deleted")
		noted.Undeletes = slices.Contains(model.Shown(state, path, records.FieldState), "deleted")
		noted.Uproots = slices.Contains(model.Shown(state, path, field), model.PlantedValue)
		return made, err
	})
	// Random scripts only try their commands, so a device that refused every save would pass them.
	if able && err != nil && !errors.Is(err, errCrashed) && d.w.model.Honest(d.Device) && !d.askedToRetire {
		env.Fail("refused", "%s is paired and unlocked, and cannot save: %v", d.Name, err)
	}
	return err
}

// open notes the version of a record that the owner is looking at.
func (d *device) open(l *line) error {
	return d.edit(nil, func(state *records.State, _ int64) (records.Draft, error) {
		r, err := state.Get(l.word())
		d.form, d.formShown = r, map[string][]string{}
		for field := range r.Fields {
			d.formShown[field] = model.Shown(state, r.Path, field)
		}
		return records.Draft{}, err
	})
}

// save sets a field in the version that open noted.
func (d *device) save(l *line) error {
	field, noted := l.word(), &model.Write{Path: d.form.Path, Value: l.word()}
	noted.Replaces = l.model.Seen(d.formShown[field])
	return d.edit(noted, func(state *records.State, now int64) (records.Draft, error) {
		return edit.Put(state, now, d.random, edit.Change{Path: d.form.Path, Set: map[string]string{field: noted.Value}, Base: d.form.Version})
	})
}

func (d *device) unique() string { return fmt.Sprintf("%s%x", d.Name, d.random.Uint64()>>24) }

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
	noted := &model.Write{Path: l.word(), Value: l.word(), File: make([]byte, l.number())}
	env.Must(d.random.Read(noted.File))
	return d.edit(noted, func(state *records.State, now int64) (records.Draft, error) {
		if err := edit.CanAttach(state, noted.Path, noted.Value); err != nil {
			return records.Draft{}, err
		}
		f := env.Must(codec.Seal(bytes.NewReader(noted.File), d.random, func(chunk []byte) error {
			d.Core.Replica.Wanted.PutChunk(chunk)
			return nil
		}))
		return edit.Attach(state, now, d.random, noted.Path, noted.Value, f)
	})
}

func (d *device) detach(l *line) error {
	noted, name := &model.Write{Path: l.word()}, l.word()
	noted.Replaces = l.model.Seen([]string{name})
	return d.edit(noted, func(state *records.State, now int64) (records.Draft, error) {
		return edit.Detach(state, now, d.random, noted.Path, name)
	})
}

func (d *device) delete(l *line) error {
	noted := &model.Write{Path: l.word(), Trashes: true}
	return d.edit(noted, func(state *records.State, now int64) (records.Draft, error) {
		noted.Replaces, noted.Alongside = l.model.Seen(model.Shown(state, noted.Path, "")), model.Held(state, noted.Path, "")
		return edit.Delete(state, now, d.random, noted.Path)
	})
}

func (d *device) purge(l *line) error {
	noted := &model.Write{Path: l.word()}
	return d.edit(noted, func(state *records.State, now int64) (records.Draft, error) {
		noted.Replaces = l.model.Seen(slices.Concat(model.Shown(state, noted.Path, ""), model.Trashed(state, noted.Path), model.Held(state, noted.Path, "")))
		if state.Lacks() != nil {
			noted.Replaces = d.w.model.WithAncestors(noted.Replaces)
		}
		// A held value at this path may have been written over one that is shown as another record's.
		for _, r := range state.List(false) {
			if r.Path != noted.Path {
				elsewhere := model.Shown(state, r.Path, "")
				noted.Replaces = slices.DeleteFunc(noted.Replaces, func(old *model.Write) bool { return slices.Contains(elsewhere, old.Value) })
			}
		}
		noted.Buries = d.behindPlanted(state, noted)
		noted.Replaces = append(noted.Replaces, noted.Buries...)
		if r := state.Lookup(noted.Path); r != nil && d.w.model.OldErasing {
			return edit.Draft(state, now, d.random, func(e *edit.Editor) error {
				e.PurgeByClock(r)
				// Those releases erased all up to the clock. Today's merge does so only behind a change that is absent.
				blind := edit.Staged{Cell: codec.Cell{Key: codec.KeyPurge, Value: codec.NumberValue(1)}, Replaces: []codec.ChangeID{{0: 1}}, Fresh: true}
				e.Emit(e.Header(r.ID(), 1), []edit.Staged{blind}, nil)
				return nil
			})
		}
		return edit.Purge(state, now, d.random, noted.Path)
	})
}

func (d *device) rename(l *line) error {
	return d.edit(nil, func(state *records.State, now int64) (records.Draft, error) {
		return edit.Move(state, now, d.random, l.word(), l.word())
	})
}

// choose makes a value current that is held or in conflict.
func (d *device) choose(l *line) error {
	value, noted := l.word(), new(model.Write)
	err := d.edit(nil, func(state *records.State, now int64) (records.Draft, error) {
		values := state.Held()
		for _, c := range state.Conflicts() {
			values = append(values, c.Values...)
		}
		for _, v := range values {
			if v.Value == value {
				noted.Replaces = l.model.Seen(model.Shown(state, v.Path, v.Field))
				return edit.Choose(state, now, d.random, v.ID)
			}
		}
		return records.Draft{}, errors.New("that value is neither held nor in conflict")
	})
	for _, old := range noted.Replaces {
		old.Rejected = old.Rejected || err == nil && old.Value != value
	}
	return err
}
