package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/membership"
	"keystead.example/keystead/internal/records"
)

// convergeWithin is the fifth promise.
const convergeWithin = 30 * time.Second

// write is one of the owner's edits: a value that no other has, a file, or a deletion.
type write struct {
	device   *device
	hash     format.Hash
	revision *revision
	path     string
	value    string // empty for a deletion
	file     []byte
	// replaces is what the owner saw in its place, and all that those had replaced.
	replaces []*write
	// overrides is what was listed as held in its place, which it may replace too.
	overrides []*write
	replaced  bool
}

func (w *world) record(saved *write) {
	if saved.revision = w.byHash[saved.hash]; saved.revision == nil {
		fail("lost-edit", "%s reported an edit as saved that is not on its disk", saved.device.name)
	}
	for _, old := range slices.Concat(saved.replaces, saved.overrides) {
		old.replaced = true
	}
	w.writes, w.values[saved.value] = append(w.writes, saved), saved
}

// shown returns the values and file names at a path, conflicts included. field may be empty for all.
func shown(state *records.State, path, field string) (values []string) {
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

// held is like shown, for the writes that wait for the owner's word. path may be empty too.
func held(state *records.State, path, field string) (values []string) {
	for _, v := range state.Held() {
		if (path == "" || v.Path == path) && (field == "" || v.Field == field) {
			values = append(values, v.Value, strings.TrimPrefix(v.Field, records.FieldFile))
		}
	}
	return values
}

func (w *world) seen(values []string) (writes []*write) {
	for _, value := range values {
		if old := w.values[value]; old != nil {
			for _, o := range append([]*write{old}, old.replaces...) {
				if !slices.Contains(writes, o) {
					writes = append(writes, o)
				}
			}
		}
	}
	return writes
}

// survivors returns the running devices that count themselves as paired.
func (w *world) survivors() []*device {
	return slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return !d.running() || !d.core.Roster().Get(d.id).Paired() })
}

// heal ends the faults of some servers and of all devices, and runs every device that
// has an identity to itself.
func (w *world) heal(servers []*server) {
	for _, s := range servers {
		s.down = false
		s.truth()
	}
	for i, d := range w.devices {
		if d.stolen || slices.ContainsFunc(w.devices[:i], func(o *device) bool { return o.id == d.id && !o.destroyed }) {
			d.destroy()
		}
		d.offline, d.fuse = false, 0
		clear(d.cut)
		d.wake()
		d.start()
		_ = d.unlock() // a destroyed device stays off
	}
	w.rewire()
}

// settle heals the world and checks how it ends.
func (w *world) settle(servers []*server) {
	w.heal(servers)
	start := w.now
	w.converge(func(a, b *device) bool {
		m := b.core.Roster().Get(a.id)
		return m == nil || m.Paired()
	})
	w.stats["slowest convergence, ms"] = max(w.stats["slowest convergence, ms"], int((w.now - start).Milliseconds()))
	// A device that has missed word of its removal must learn of it when it next speaks.
	for _, d := range w.survivors() {
		if slices.ContainsFunc(w.survivors(), func(o *device) bool { return !o.core.Roster().Get(d.id).Paired() }) {
			d.input(func(c *core.Core) { c.Refresh(false) })
		}
	}
	w.converge(func(_, _ *device) bool { return true })
	for _, d := range w.survivors() {
		if !d.core.Joining() {
			w.checkContents(d)
		}
	}
}

// converge is the fifth promise: each survivor soon agrees with those that it counts as paired.
func (w *world) converge(applies func(a, b *device) bool) {
	if err := w.await(convergeWithin, func() error { return w.converged(applies) }); err != nil {
		fail("converge", "after %v: %v", convergeWithin, err)
	}
}

func (w *world) converged(applies func(a, b *device) bool) error {
	survivors := w.survivors()
	for _, a := range survivors {
		for _, b := range survivors {
			if a == b || !a.core.Roster().Get(b.id).Paired() || !applies(a, b) {
				continue
			}
			if err := w.agree(a, b); err != nil {
				return err
			}
			switch s := a.core.Status(); {
			case s.Joining || b.core.Joining():
			case s.Restored:
				return fmt.Errorf("%s still counts as restored", a.name)
			case s.LocalOnly > 0 && (s.MissingChunks == 0 || len(a.disk.Tables[core.Orphans]) > 0):
				return fmt.Errorf("%s still shows %d edits as local-only", a.name, s.LocalOnly)
			}
		}
	}
	return nil
}

func (w *world) agree(a, b *device) error {
	x, y := a.core, b.core
	if x.Graph().Head() != y.Graph().Head() {
		return fmt.Errorf("%s is at%s and %s at%s", a.name, w.frontier(x.Graph().Frontier()), b.name, w.frontier(y.Graph().Frontier()))
	}
	if x.Roster().Digest != y.Roster().Digest {
		return fmt.Errorf("%s and %s hold different acts", a.name, b.name)
	}
	if x.Joining() || y.Joining() || a.locked || b.locked {
		return nil
	}
	ours, err := x.Records()
	if err != nil {
		return fmt.Errorf("%s: %w", a.name, err)
	}
	theirs, err := y.Records()
	if err != nil {
		return fmt.Errorf("%s: %w", b.name, err)
	}
	if ours.LiveDigest() != theirs.LiveDigest() {
		return fmt.Errorf("%s and %s have one head and different records", a.name, b.name)
	}
	for _, write := range w.writes {
		lacks := func(h format.Hash) bool { return b.disk.hasChunk(h) && !a.disk.hasChunk(h) }
		if slices.ContainsFunc(write.revision.Chunks, lacks) && slices.Contains(shown(ours, write.path, ""), write.value) {
			return fmt.Errorf("%s lacks part of the file %s, which %s has", a.name, write.value, b.name)
		}
	}
	return nil
}

// checkContents requires that no edit is lost, and that nothing replaced or deleted is back.
func (w *world) checkContents(d *device) {
	state, roster := must(d.core.Records()), d.core.Roster()
	var had, early set
	var group []format.DeviceID
	for _, o := range w.survivors() {
		if roster.Get(o.id).Paired() && !o.core.Joining() {
			had, early = had.union(o.disk.had), early.union(o.disk.early)
			group = append(group, o.id)
		}
	}
	var current []string
	for _, r := range state.List(false) {
		current = append(current, shown(state, r.Path, "")...)
	}
	for _, write := range w.writes {
		r := write.revision
		if !had.has(r) || !slices.ContainsFunc(w.readers(d.disk.acts, r), func(id format.DeviceID) bool { return slices.Contains(group, id) }) {
			continue // Its only copies, or all holders of its key, were destroyed, rolled back or removed.
		}
		author := roster.Get(r.Author)
		// An edit that a survivor stored before its author's removal must apply, not just be held.
		applies := !w.forked[r.Author] && (author.Paired() || author.Standing() == membership.Removed && author.Voucher != nil && early.has(r) && !w.clocksWrong)
		if applies {
			w.checkReplaced(d, write, current)
		}
		switch {
		case write.replaced || write.value == "":
		case slices.Contains(current, write.value):
			w.stats["edits found intact"]++
			w.checkFile(d, state, write)
		case w.forked[r.Author] && w.deletedAfter(write):
			// It was being written again when a deletion that descends from it was made.
		case applies:
			fail("lost-edit", "%s does not show %s=%.20s of %s", d.name, write.path, write.value, w.label(r))
		case !slices.Contains(held(state, "", ""), write.value):
			fail("lost-edit", "%s neither shows nor holds %s=%.20s of %s", d.name, write.path, write.value, w.label(r))
		}
	}
}

func (w *world) deletedAfter(old *write) bool {
	return slices.ContainsFunc(w.writes, func(o *write) bool { return o.value == "" && o.path == old.path && o.revision.past.has(old.revision) })
}

func (w *world) checkReplaced(d *device, by *write, current []string) {
	// An edit that a deletion did not see brings the whole record back.
	unseen := func(o *write) bool { return o.path == by.path && o != by && !slices.Contains(by.replaces, o) }
	if by.value == "" && slices.ContainsFunc(w.writes, unseen) {
		return
	}
	for _, old := range w.writes {
		if slices.Contains(by.replaces, old) && slices.Contains(current, old.value) {
			fail("revived", "%s shows %s=%.20s, which %s replaced", d.name, old.path, old.value, w.label(by.revision))
		}
	}
}

func (w *world) checkFile(d *device, state *records.State, write *write) {
	f, err := state.File(write.path, write.value)
	if write.file == nil || err != nil {
		return
	}
	var contents bytes.Buffer
	err = f.Open(&contents, d.core.Chunk)
	mine := write.device == d && d.disk.had.has(write.revision) && !w.copied[write.revision.Author]
	if err == nil && !bytes.Equal(contents.Bytes(), write.file) || err != nil && mine {
		fail("lost-edit", "%s cannot read the file %s: %v", d.name, write.value, err)
	}
}

// idleBudget is the most messages that a device sends in an idle hour: one beacon round,
// with a sweep, and a few pokes for peers that are gone. Any retry that never slows down sends more.
const idleBudget = 60

// idle lets retries die down, and then requires near silence for an hour.
func (w *world) idle(budget int) {
	w.pass(time.Hour)
	for _, d := range w.devices {
		d.sent = 0
	}
	w.pass(time.Hour)
	for _, d := range w.devices {
		if d.sent > budget {
			fail("silence", "%s sent %d messages in an idle hour", d.name, d.sent)
		}
	}
}
