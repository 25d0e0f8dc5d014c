package legacy

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var testVault = format.Hash{1}

// past is a vault as version 1 kept it. It remembers everything, so it knows the right answer.
type past struct {
	random    *rand.ChaCha8
	trail     int               // how many of each author's revisions a checkpoint names
	paths     map[string]string // by value
	snapshots map[format.Hash][]byte
	authors   map[format.DeviceID]*format.Identity
}

// oldDevice is a folder of version 1. Bodies are not encrypted.
type oldDevice struct {
	*past
	keys *crypt.Device
	id   format.DeviceID
	has  map[format.Hash]*format.Revision
	base *format.Revision
}

func newPast(seed byte, trail int) *past {
	return &past{
		random: rand.NewChaCha8([32]byte{seed}), trail: trail, paths: map[string]string{},
		snapshots: map[format.Hash][]byte{}, authors: map[format.DeviceID]*format.Identity{},
	}
}

func (p *past) device() *oldDevice {
	keys := crypt.NewDevice(p.random, "device")
	p.authors[keys.Identity.ID()] = keys.Identity
	return &oldDevice{past: p, keys: keys, id: keys.Identity.ID(), has: map[format.Hash]*format.Revision{}}
}

func (d *oldDevice) clone() *oldDevice {
	c := *d
	c.has = maps.Clone(d.has)
	return &c
}

func (d *oldDevice) all() []*format.Revision { return slices.SortedFunc(maps.Values(d.has), byRef) }

func (d *oldDevice) tips(author format.DeviceID) []format.Ref {
	return slices.DeleteFunc(d.frontier(), func(t format.Ref) bool { return t.Author != author })
}

func (d *oldDevice) frontier() (tips []format.Ref) {
	named := map[format.Ref]bool{}
	for _, rev := range d.has {
		for _, p := range rev.Parents {
			named[p] = named[p] || p.Author == rev.Author
		}
	}
	for _, rev := range d.all() {
		if !named[rev.Ref()] {
			tips = append(tips, rev.Ref())
		}
	}
	return tips
}

func (d *oldDevice) sign(h format.Header, body []byte) *format.Revision {
	h.Author, h.Seq, h.Parents, h.Body = d.id, 1, d.frontier(), sha256.Sum256(body)
	for _, tip := range d.tips(d.id) {
		h.Seq = tip.Seq + 1
	}
	rev := must(format.ParseRevision(testVault, format.Signed{Header: append([]byte{1}, format.Encode(&h)...), Body: body}))
	rev.Raw.Sig = d.keys.Author.Sign(rev.Hash)
	d.has[rev.Hash] = rev
	return rev
}

// replay merges every edit that the device ever had.
func (d *oldDevice) replay(held func(*format.Revision) bool) *records.State {
	var batches []records.Batch
	for _, rev := range d.all() {
		if rev.Kind == format.Edit {
			origin := records.Origin{Author: rev.Author, Seq: rev.Seq, Rev: rev.Hash}
			batches = append(batches, records.Batch{Origin: origin, Held: held != nil && held(rev), Body: rev.Raw.Body})
		}
	}
	return must(records.Load(nil, batches))
}

func (d *oldDevice) save(draft records.Draft, err error) {
	for _, b := range draft.Bodies {
		if err == nil {
			d.sign(format.Header{Kind: format.Edit}, b.Data)
		}
	}
}

// set writes a value that no other edit has, and returns it.
func (d *oldDevice) set(path string) string {
	value := fmt.Sprint("v", len(d.paths)+1)
	d.paths[value] = path
	d.save(edit.Put(d.replay(nil), int64(len(d.paths)), d.random, edit.Change{Path: path, Set: map[string]string{"password": value}}))
	return value
}

// purge also writes a checkpoint, and erases to it.
func (d *oldDevice) purge(path string) {
	before := d.replay(nil)
	d.save(edit.Draft(before, int64(len(d.paths)), d.random, func(e *edit.Editor) error {
		if r := before.Lookup(path); r != nil {
			e.PurgeByClock(r)
			return nil
		}
		return records.NotFoundError(path)
	}))
	op := &format.Op{Snapshot: 1}
	for _, author := range slices.SortedFunc(maps.Keys(d.authors), format.DeviceID.Compare) {
		trail := format.Trail{Author: author, From: 1}
		for _, rev := range d.all() {
			if rev.Author != author {
				continue
			}
			step := format.Step{Seq: rev.Seq, Digest: rev.Hash.Short()}
			if own := slices.DeleteFunc(slices.Clone(rev.Parents), func(p format.Ref) bool { return p.Author != author }); len(own) == 1 {
				step.Prev = own[0].Hash.Short()
			}
			trail.Steps = append(trail.Steps, step)
		}
		if extra := len(trail.Steps) - d.trail; extra > 0 {
			trail.From, trail.Steps = trail.Steps[extra-1].Seq+1, trail.Steps[extra:]
		}
		op.Trails = append(op.Trails, trail)
	}
	state := d.replay(nil)
	state.KeepFormerDepth()
	snapshot, _ := state.Snapshot()
	d.base = d.sign(format.Header{Kind: format.Checkpoint, Op: op, Chunks: []format.Hash{sha256.Sum256(snapshot)}}, nil)
	d.snapshots[d.base.Hash] = snapshot
}

// fetch takes all that another device has, and its base if that is the later one.
func (d *oldDevice) fetch(from *oldDevice) {
	maps.Copy(d.has, from.has)
	if from.base != nil && (d.base == nil || d.ancestors(from.base.Parents, false)[d.base.Hash]) {
		d.base = from.base
	}
}

func (d *oldDevice) ancestors(tips []format.Ref, ownOnly bool) map[format.Hash]bool {
	found := map[format.Hash]bool{}
	for todo := slices.Clone(tips); len(todo) > 0; todo = todo[1:] {
		if t := todo[0]; !found[t.Hash] {
			found[t.Hash] = true
			for _, p := range d.has[t.Hash].Parents {
				if !ownOnly || p.Author == t.Author {
					todo = append(todo, p)
				}
			}
		}
	}
	return found
}

func (d *oldDevice) pack() [][]byte {
	s := &Seal{Revisions: d.all()}
	if d.base != nil {
		erased := d.ancestors(d.base.Parents, false)
		s.Revisions = slices.DeleteFunc(s.Revisions, func(rev *format.Revision) bool { return erased[rev.Hash] })
		s.Bases = []*format.Revision{d.base}
	}
	return s.Pack()
}

func (p *past) reader() *Reader {
	return &Reader{Vault: testVault, Identity: func(id format.DeviceID) *format.Identity { return p.authors[id] }}
}

func (d *oldDevice) seal() *Seal {
	s := must(d.reader().Unpack(slices.Values(d.pack()), false))
	s.Vouched = true
	return s
}

// upgraded stands for a vault of version 2: the seals so far, and a checkpoint that has absorbed earlier ones.
type upgraded struct {
	*past
	seals    []*Seal
	cuts     []format.Cut
	snapshot []byte
	summary  []byte
}

func (u *upgraded) merge() (*records.State, *Merged) {
	in := Sources{Seals: u.seals, Cuts: u.cuts, IsNew: func(format.Ref) bool { return false }}
	in.Open = func(rev *format.Revision) []byte {
		if rev.Kind == format.Edit {
			return rev.Raw.Body
		}
		return u.snapshots[rev.Hash]
	}
	if u.snapshot != nil {
		in.Summaries = []*Summary{must(ParseSummary(u.summary))}
	}
	m := Merge(in)
	var bases []records.Base
	if u.snapshot != nil {
		never := func(records.Origin) bool { return false }
		base := records.Base{Snapshot: u.snapshot, Saw: never, Lifted: never}
		m.Extend(&base, 0)
		bases = append(bases, base)
	}
	state, _, err := m.Begin(bases, nil)
	must(state, err).Complete()
	return state, m
}

func (u *upgraded) checkpoint() {
	state, m := u.merge()
	u.snapshot, _ = state.Snapshot()
	u.summary, u.seals = m.MarshalSummary(), nil
}

// passwords lists the values that a state shows, in conflict or not, and those that it holds back.
func passwords(s *records.State) (shown, held []string) {
	for _, path := range s.Paths(true) {
		if value, ok := must(s.Get(path)).Fields["password"]; ok {
			shown = append(shown, value)
		}
	}
	for _, c := range s.Conflicts() {
		shown = appendPasswords(shown, c.Values)
	}
	held = appendPasswords(nil, s.Held())
	slices.Sort(shown)
	slices.Sort(held)
	return slices.Compact(shown), held
}

func appendPasswords(to []string, values []records.Value) []string {
	for _, v := range values {
		if v.Field == "password" {
			to = append(to, v.Value)
		}
	}
	return to
}
