package records

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"keystead.example/keystead/internal/names"
)

// Change edits the fields of one record, and creates it if need be.
type Change struct {
	Path  string
	Set   map[string]string
	Unset []string
	// Base, if not empty, is the Version that the owner was looking at. Only the values
	// of that version are replaced, so a field that has changed since is in conflict.
	Base string
}

// NoRecord is the Base of a change whose owner saw no record at its path.
const NoRecord = "none"

// pending is all that one Put does to one record.
type pending struct {
	r     *record
	token string
	base  []changeID
	cells map[string]cell
}

// Put drafts the changes. Like all the methods that return a Draft, it takes the time
// in Unix milliseconds, and has no effect until the draft's bodies are applied.
func (s *State) Put(now int64, random io.Reader, changes ...Change) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		var order []*pending
		byID, created := map[uint64]*pending{}, map[string]*record{}
		for _, c := range changes {
			r, base, err := e.target(c, created)
			if err != nil {
				return err
			}
			p := byID[r.id]
			if p == nil {
				p = &pending{r, c.Base, base, map[string]cell{}}
				byID[r.id], order = p, append(order, p)
			}
			if p.token != c.Base {
				return fmt.Errorf("%w edit: two changes to %q start from different versions", ErrInvalid, c.Path)
			}
			if err := p.add(c); err != nil {
				return fmt.Errorf("%q: %w", c.Path, err)
			}
		}
		for _, p := range order {
			if writes := p.stage(s); len(writes) > 0 || !p.r.visible {
				e.change(p.r, writes, p.base)
			}
		}
		return nil
	})
}

// target returns the record that a change is for, and the changes of its base.
func (e *editor) target(c Change, created map[string]*record) (r *record, base []changeID, err error) {
	path := names.Normal(c.Path)
	if c.Base != "" && c.Base != NoRecord {
		id, base, ok := parseVersion(c.Base)
		if !ok {
			return nil, nil, fmt.Errorf("%w version for %q", ErrInvalid, c.Path)
		}
		r = e.s.shown(id)
		// A twin that has gone its own way since keeps its values.
		base = slices.DeleteFunc(base, func(id changeID) bool {
			c := e.s.changes[id]
			return c != nil && e.s.shown(c.header().record) != r
		})
		if r != nil && r.visible {
			return r, base, nil
		}
		// It was purged while the owner was typing. What they typed is still saved.
		return &record{id: id, path: path}, base, checkName("path", path, MaxPath)
	}
	if r = e.s.lookup(c.Path); r.active() {
		if c.Base == NoRecord {
			base = []changeID{}
		}
		return r, base, nil
	}
	if err := checkName("path", path, MaxPath); err != nil {
		return nil, nil, err
	}
	if created[path] == nil {
		if len(c.Set) == 0 && len(c.Unset) > 0 {
			return nil, nil, notFound(c.Path)
		}
		created[path] = e.create(path)
	}
	return created[path], nil, nil
}

func checkField(name, value string) error {
	if len(value) > MaxValue {
		return fmt.Errorf("%w value for %.60q: it is larger than %d KiB; attach it as a file", ErrInvalid, name, MaxValue>>10)
	}
	return checkName("field name", name, MaxName)
}

func (p *pending) add(c Change) error {
	h := p.r.heads(nil)
	for _, name := range c.Unset {
		key := h.keyFor(tagField, name)
		if err := checkField(key[1:], ""); err != nil {
			return err
		}
		p.cells[key] = unsetCell(key)
	}
	set := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(c.Set)) {
		key := h.keyFor(tagField, name)
		if err := checkField(key[1:], c.Set[name]); err != nil {
			return err
		}
		if set[key] {
			return fmt.Errorf("%w edit: the field %.60q is given twice, in spellings that look alike", ErrInvalid, name)
		}
		p.cells[key], set[key] = fieldCell(key[1:], c.Set[name]), true
	}
	return nil
}

func (p *pending) stage(s *State) (writes []staged) {
	h := p.r.heads(nil)
	for _, c := range p.cells {
		if p.base == nil {
			if !c.unset() || h.has(c.key) {
				writes = append(writes, h.over(c))
			}
			continue
		}
		// A version lists its changes newest first, so the first with the key had its value.
		w := staged{cell: c, replaces: p.base, fresh: true}
		for _, id := range p.base {
			if old := s.changes[id]; old != nil {
				if _, ok := old.find(c.key); ok {
					w.replaces, w.fresh = append([]changeID{id}, p.base...), false
					break
				}
			}
		}
		writes = append(writes, w)
	}
	return writes
}

// edit drafts the writes that build returns for the record with this path.
func (s *State) edit(now int64, random io.Reader, path string, build func(*editor, *record, heads) ([]cell, error)) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		r := s.lookup(path)
		if r == nil {
			return notFound(path)
		}
		h := r.heads(nil)
		cells, err := build(e, r, h)
		if err != nil {
			return err
		}
		var writes []staged
		for _, c := range cells {
			writes = append(writes, h.over(c))
		}
		e.change(r, writes, nil)
		return nil
	})
}

// InTrash is the error for a path whose record has been deleted.
func InTrash(path string) error { return fmt.Errorf("%w: it is in the trash", notFound(path)) }

// Move drafts giving a record another path.
func (s *State) Move(now int64, random io.Reader, from, to string) (Draft, error) {
	return s.edit(now, random, from, func(_ *editor, r *record, _ heads) ([]cell, error) {
		if other := s.lookup(to); other.active() && other != r {
			return nil, exists(to)
		}
		to = names.Normal(to)
		return []cell{{key: keyPath, value: to}}, checkName("path", to, MaxPath)
	})
}

// Delete drafts moving a record to the trash.
func (s *State) Delete(now int64, random io.Reader, path string) (Draft, error) {
	return s.edit(now, random, path, func(_ *editor, r *record, _ heads) ([]cell, error) {
		if r.trashed {
			return nil, InTrash(path)
		}
		return []cell{stateCell(stateTrashed)}, nil
	})
}

// Undelete drafts bringing a record back, with a number after its path if that is taken.
func (s *State) Undelete(now int64, random io.Reader, path string) (Draft, error) {
	return s.edit(now, random, path, func(_ *editor, r *record, _ heads) ([]cell, error) {
		if !r.trashed {
			return nil, fmt.Errorf("%w in the trash", notFound(path))
		}
		return []cell{stateCell(stateRestored)}, nil
	})
}

func archivedCell(archived bool) cell {
	if archived {
		return cell{key: keyArchived}
	}
	return unsetCell(keyArchived)
}

// Archive drafts moving a record into the archive or out of it.
func (s *State) Archive(now int64, random io.Reader, path string, archived bool) (Draft, error) {
	return s.edit(now, random, path, func(*editor, *record, heads) ([]cell, error) {
		return []cell{archivedCell(archived)}, nil
	})
}

// CanAttach returns the error that Attach would give for the path or the name.
func (s *State) CanAttach(path, name string) error {
	switch r := s.lookup(path); {
	case r == nil:
		return notFound(path)
	case r.trashed:
		return InTrash(path)
	}
	return checkName("attachment name", names.Normal(name), MaxName)
}

// Attach drafts adding a file that Seal returned, in place of any with that name.
func (s *State) Attach(now int64, random io.Reader, path, name string, f File) (Draft, error) {
	return s.edit(now, random, path, func(_ *editor, _ *record, h heads) ([]cell, error) {
		c := f.cell(h.keyFor(tagFile, name)[1:])
		if !validFile(c) {
			return nil, fmt.Errorf("%w attachment %q: its chunks do not match its size", ErrInvalid, name)
		}
		if err := s.canKeep(len(f.Chunks)); err != nil {
			return nil, err
		}
		return []cell{c}, s.CanAttach(path, name)
	})
}

// Detach drafts removing an attachment.
func (s *State) Detach(now int64, random io.Reader, path, name string) (Draft, error) {
	return s.edit(now, random, path, func(_ *editor, _ *record, h heads) ([]cell, error) {
		_, err := s.File(path, name)
		return []cell{unsetCell(h.keyFor(tagFile, name))}, err
	})
}
