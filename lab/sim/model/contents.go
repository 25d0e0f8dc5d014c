package model

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/lab/sim/env"
)

// Write is one of the owner's edits: a value that no other has, a file, or a deletion.
type Write struct {
	Device   *Device
	Hash     format.Hash
	Revision *Revision
	Changes  []changeID
	Parents  []changeID
	Path     string
	Value    string // empty for a deletion
	File     []byte
	// Replaces is what the owner saw in its place, and all that those had replaced.
	Replaces []*Write
	// replacedBy is the inverse of replaces.
	replacedBy []*Write
	Trashes    bool     // a deletion that is not a purge
	Alongside  []string // the values that were held when it was made
	// The edits by which the owner accepted or discarded it while it was held. Devices that are apart can do both.
	Accepted  Set
	Discarded []*Revision
	Rejected  bool // the owner chose another value in its place
	// OverDelete says that a deletion of its record was held. It replaces that no more than if it had not seen it.
	OverDelete bool
	Undeletes  bool // its record had a conflict with a deletion, which it settles
	Uproots    bool // it replaced a password that a false checkpoint had planted
	// buries is the part of replaces that a purge found only in the history, behind a planted password.
	Buries []*Write
}

// Names reports whether one of a write's changes has one of another's as a parent.
func (by *Write) Names(old *Write) bool {
	return old != nil && slices.ContainsFunc(old.Changes, func(id changeID) bool { return slices.Contains(by.Parents, id) })
}

func (mo *Model) Record(saved *Write) {
	if saved.Revision = mo.ByHash[saved.Hash]; saved.Revision == nil {
		env.Fail("lost-edit", "%s reported an edit as saved that is not on its disk", saved.Device.Name)
	}
	for _, old := range saved.Replaces {
		old.replacedBy = append(old.replacedBy, saved)
	}
	mo.Writes, mo.Values[saved.Value] = append(mo.Writes, saved), saved
}

// Shown returns the values and file names at a path, conflicts included. field may be empty for all.
func Shown(state *records.State, path, field string) (values []string) {
	r, err := state.Get(path)
	if err != nil || r.Trashed {
		return nil
	}
	for name, value := range r.Fields {
		if field == "" || name == field {
			values = append(values, value)
		}
	}
	for _, f := range r.Files {
		if field == "" {
			values = append(values, f.Name)
		}
	}
	if len(r.Conflicts) == 0 {
		return values
	}
	for _, c := range state.Conflicts() {
		for _, v := range c.Values {
			if c.Path == path && (field == "" || c.Field == field) {
				values = append(values, v.Value)
			}
		}
	}
	return values
}

// Held is like shown, for the writes that wait for the owner's word. path may be empty too.
func Held(state *records.State, path, field string) (values []string) {
	for _, v := range state.Held() {
		if (path == "" || v.Path == path) && (field == "" || v.Field == field) {
			values = append(values, v.Value, strings.TrimPrefix(v.Field, records.FieldFile))
		}
	}
	return values
}

// Trashed is like shown, for a record in the trash. Only its history lists the values in conflict.
func Trashed(state *records.State, path string) (values []string) {
	if r, err := state.Get(path); err != nil || !r.Trashed {
		return nil
	}
	for _, v := range env.Must(state.History(path)) {
		values = append(values, v.Value, strings.TrimPrefix(v.Field, records.FieldFile))
	}
	return values
}

// Everything lists the values of all records, outside the trash and in it.
func Everything(state *records.State) (current, trash []string) {
	for _, r := range state.List(true) {
		current, trash = append(current, Shown(state, r.Path, "")...), append(trash, Trashed(state, r.Path)...)
	}
	return current, trash
}

func (mo *Model) Seen(values []string) (writes []*Write) {
	for _, value := range values {
		if old := mo.Values[value]; old != nil && value != "" { // A held removal has no value.
			for _, o := range append([]*Write{old}, old.Replaces...) {
				if !slices.Contains(writes, o) {
					writes = append(writes, o)
				}
			}
		}
	}
	return writes
}

// acceptedBeside reports whether a device holds an acceptance of a value, made apart from an edit that would have ended it.
func (mo *Model) acceptedBeside(d *Device, old *Write, end *Revision) bool {
	for r := range mo.In(old.Accepted.Intersect(mo.WithOriginals(d.Disk.Holds)).Minus(end.Past)) {
		if !r.Past.Has(end) {
			return true
		}
	}
	return false
}

// ReplacedIn reports whether some revisions overwrite, discard or purge a value that their author had seen.
func (old *Write) ReplacedIn(some Set) bool {
	discards := func(r *Revision) bool { return some.Has(r) && old.Accepted.Intersect(some).Minus(r.Past).Empty() }
	if slices.ContainsFunc(old.Discarded, discards) {
		return true
	}
	return old.Rejected || slices.ContainsFunc(old.replacedBy, func(by *Write) bool { return !by.Trashes && some.Has(by.Revision) })
}

// Deleted reports whether a value belongs in the trash. One that
// was held when a deletion was made, and has been lifted since, goes with a record that was built on it. So does one
// that the deleter had, and that a purge hid from it then.
func (mo *Model) Deleted(old *Write) bool {
	return slices.ContainsFunc(mo.Writes, func(o *Write) bool {
		builtOn := func(by *Write) bool { return by.Names(old) && o.Revision.Past.Has(by.Revision) }
		hid := func(by *Write) bool {
			return by.Value == "" && !by.Trashes && slices.Contains(by.Replaces, old) && o.Revision.Past.Has(by.Revision)
		}
		if o.Trashes && o.Path == old.Path && o.Revision.Past.Has(old.Revision) && slices.ContainsFunc(mo.Writes, hid) {
			return true
		}
		return o.Trashes && (slices.Contains(o.Replaces, old) || slices.Contains(o.Alongside, old.Value) && slices.ContainsFunc(mo.Writes, builtOn))
	})
}

func (mo *Model) CheckReplaced(d *Device, state *records.State, by *Write, current []string, inAttic Set) {
	// An edit that a deletion did not see brings the whole record back.
	holds := mo.WithOriginals(d.Disk.Holds)
	arrived := func(r *Revision) bool { return holds.Has(r) || r.Version < format.Version } // a seal may have brought it
	settles := func(o *Write) bool {
		return o.Path == by.Path && o.Undeletes && arrived(o.Revision) && o.Revision.Past.Has(by.Revision)
	}
	ownerAsked := func() bool {
		return slices.Contains(Shown(state, by.Path, records.FieldState), "deleted") || slices.ContainsFunc(mo.Writes, settles)
	}
	unseen := func(o *Write) bool {
		crossed := !slices.Contains(by.Replaces, o) && arrived(o.Revision) && !o.Revision.Past.Has(by.Revision)
		crossed = crossed || o.OverDelete && by.Trashes && arrived(o.Revision) && ownerAsked()
		return o.Path == by.Path && o != by && (crossed || mo.acceptedBeside(d, o, by.Revision))
	}
	if by.Value == "" && (slices.ContainsFunc(mo.Writes, unseen) || mo.replanted(d, state, by)) {
		return
	}
	for _, old := range mo.Writes {
		between := func(o *Write) bool { return inAttic.Has(o.Revision) && slices.Contains(o.Replaces, old) }
		if slices.Contains(by.Replaces, old) && slices.Contains(current, old.Value) &&
			!mo.acceptedBeside(d, old, by.Revision) && !slices.ContainsFunc(by.Replaces, between) {
			env.Fail("revived", "%s shows %s=%.20s, which %s replaced", d.Name, old.Path, old.Value, mo.Label(by.Revision))
		}
	}
}

// WithAncestors adds to some writes all that they descend from.
func (mo *Model) WithAncestors(writes []*Write) []*Write {
	for i := 0; i < len(writes); i++ {
		for _, old := range mo.Writes {
			if writes[i].Names(old) && !slices.Contains(writes, old) {
				writes = append(writes, old)
			}
		}
	}
	return slices.DeleteFunc(writes, func(old *Write) bool { return old.Value == "" })
}

// Attachments returns the chunks of the files that the script has attached.
func (mo *Model) Attachments() map[string]bool {
	chunks := map[string]bool{}
	for _, write := range mo.Writes {
		for _, h := range write.Revision.Chunks {
			chunks[string(h[:])] = true
		}
	}
	return chunks
}
