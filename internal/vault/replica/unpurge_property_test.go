package replica_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/cryptotest"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// The model is as plain as the guide. A purge notes the record as its device showed it. A device that has heard of
// the purge gives that back, unless it has heard that it came back, or has made it final.

// picture is all that the owner can see of a record.
type picture struct {
	path              string
	fields            map[string]string
	archived, trashed bool
	conflicts         bool
	// current has the values and attachments that are shown or in conflict, and all those of the history too.
	current, all []string
}

func (p picture) sameAs(o picture) bool {
	return maps.Equal(p.fields, o.fields) && p.archived == o.archived && p.trashed == o.trashed && slices.Equal(p.current, o.current)
}

type purge struct {
	picture
	// heard, back and final list the devices that know of it, know that it came back, and have made it final.
	heard, back, final map[*replicatest.Device]bool
	// rivals are the purges that its device had not heard of.
	rivals []*purge
	// doubled says that it shares values with another purge, and so may come back again from a device that has more of it.
	doubled bool
}

type purgeModel struct {
	*replicatest.Vault
	devices []*replicatest.Device
	random  *rand.Rand
	bytes   *rand.ChaCha8
	purges  []*purge
	values  int
	steps   []string
	undone  int
	// drewLine lists the devices that have made purges final.
	drewLine map[*replicatest.Device]bool
}

var modelPaths = []string{"bank", "mail", "bank (2)"}

func (m *purgeModel) failf(format string, args ...any) {
	m.Helper()
	m.Fatalf("%s\nafter:\n%s", fmt.Sprintf(format, args...), strings.Join(m.steps, "\n"))
}

func (m *purgeModel) note(d *replicatest.Device, what ...any) {
	m.steps = append(m.steps, strings.TrimSpace(fmt.Sprintln(append([]any{d.Keys.Identity.Name}, what...)...)))
}

func (m *purgeModel) state(d *replicatest.Device) *records.State {
	s, err := d.Records()
	m.OK(err)
	return s
}

func (m *purgeModel) value() string {
	m.values++
	return fmt.Sprintf("<value %d>", m.values)
}

func oneOf[T any](random *rand.Rand, all ...T) T { return all[random.IntN(len(all))] }

func (m *purgeModel) picture(d *replicatest.Device, path string) picture {
	s := m.state(d)
	r, err := s.Get(path)
	m.OK(err)
	own, _, _ := strings.Cut(path, "~")
	p := picture{path: own, fields: r.Fields, archived: r.Archived, trashed: r.Trashed, conflicts: len(r.Conflicts) > 0}
	for _, f := range r.Files {
		file, err := s.File(path, f.Name)
		if m.OK(err); slices.ContainsFunc(file.Chunks, func(h format.Hash) bool { return !d.Wanted.HoldsChunk(h) }) {
			m.failf("%s lacks part of %s", path, f.Name)
		}
	}
	history, err := s.History(path)
	m.OK(err)
	for _, v := range history {
		if text := v.Field + "=" + v.Value; v.Field != records.FieldPath && v.Field != records.FieldState && !v.Unset {
			if p.all = append(p.all, text); !v.Replaced {
				p.current = append(p.current, text)
			}
		}
	}
	slices.Sort(p.current)
	p.current = slices.Compact(p.current)
	return p
}

// try saves an edit, unless the records refuse it.
func (m *purgeModel) try(d *replicatest.Device, draft records.Draft, refused error) {
	if refused == nil {
		_, err := d.Save(draft)
		m.OK(err)
	}
	d.Step()
}

func (m *purgeModel) set(d *replicatest.Device, path, field string) {
	value := m.value()
	m.note(d, "set", path, field, value)
	draft, err := edit.Put(m.state(d), m.Wall, m.bytes, edit.Change{Path: path, Set: map[string]string{field: value}})
	m.try(d, draft, err)
}

func (m *purgeModel) edit(d *replicatest.Device) {
	s, path := m.state(d), oneOf(m.random, modelPaths...)
	var draft records.Draft
	var err error
	action := oneOf(m.random, "set", "set", "set", "set", "unset", "move", "delete", "archive", "attach", "import")
	switch action {
	case "set":
		m.set(d, path, oneOf(m.random, "password", "password", "note"))
		return
	case "unset":
		draft, err = edit.Put(s, m.Wall, m.bytes, edit.Change{Path: path, Unset: []string{"note"}})
	case "move":
		to := oneOf(m.random, modelPaths...)
		draft, err = edit.Move(s, m.Wall, m.bytes, path, to)
		path += " to " + to
	case "delete":
		draft, err = edit.Delete(s, m.Wall, m.bytes, path)
	case "archive":
		draft, err = edit.Archive(s, m.Wall, m.bytes, path, true)
	case "attach":
		// Its size tells it from the others.
		m.values++
		file, failure := codec.Seal(bytes.NewReader(make([]byte, m.values)), m.bytes, func(chunk []byte) error { d.Wanted.PutChunk(chunk); return nil })
		m.OK(failure)
		draft, err = edit.Attach(s, m.Wall, m.bytes, path, "scan", file)
	case "import": // which takes the ID of a purged record with that path
		draft, _, err = transfer.Import(s, m.Wall, m.bytes, []transfer.Entry{{Path: path, Fields: map[string]string{"password": m.value()}}})
	}
	m.note(d, action, path)
	m.try(d, draft, err)
}

func (m *purgeModel) purge(d *replicatest.Device, path string) *purge {
	m.note(d, "purge", path)
	p := &purge{picture: m.picture(d, path), heard: map[*replicatest.Device]bool{d: true}, back: map[*replicatest.Device]bool{}, final: map[*replicatest.Device]bool{}}
	for _, other := range m.purges {
		if !other.heard[d] {
			p.rivals, other.rivals = append(p.rivals, other), append(other.rivals, p)
		}
	}
	m.purges = append(m.purges, p)
	draft, err := edit.Purge(m.state(d), m.Wall, m.bytes, path)
	m.OK(err)
	m.try(d, draft, nil)
	if m.random.IntN(4) > 0 { // Otherwise the device is kept from writing one for now.
		m.checkpoint(d)
	}
	return p
}

func (m *purgeModel) checkpoint(d *replicatest.Device) {
	m.note(d, "writes any checkpoint that is due")
	d.Background.WriteCheckpoint()
	d.Step()
}

func (m *purgeModel) meet(a, b *replicatest.Device) {
	m.note(a, "meets", b.Keys.Identity.Name)
	replicatest.Meet(a, b)
	for _, p := range m.purges {
		for _, known := range []map[*replicatest.Device]bool{p.heard, p.back} {
			both := known[a] || known[b]
			known[a], known[b] = both, both
		}
	}
}

func (m *purgeModel) makeFinal(d *replicatest.Device) {
	m.note(d, "purge --now")
	m.OK(d.Eraser.EmptyAttic())
	m.drewLine[d] = true
	d.Step()
	for _, p := range m.purges {
		p.final[d] = p.heard[d]
	}
}

// undo returns the records that came back.
func (m *purgeModel) undo(d *replicatest.Device, u transfer.Unpurging) (back []picture) {
	m.note(d, "undo --paper, with --since:", u.Leaves != nil)
	before := m.state(d).List(true)
	vanished, damaged, err := d.Past.Vanished(m.Paper, slices.Values(d.AtticFiles))
	m.OK(err)
	u.Secret, u.Holds = []byte("secret"), d.Wanted.HoldsChunk
	draft, found, err := vanished.Unpurge(m.Wall, m.bytes, u)
	m.OK(err)
	m.try(d, draft, nil)
	for _, r := range m.state(d).List(true) {
		if !slices.ContainsFunc(before, func(old records.Record) bool { return old.ID == r.ID }) {
			back = append(back, m.picture(d, r.Path))
		}
	}
	if len(back) != len(found) || damaged != nil {
		m.failf("%d records came back, but %v are listed, and %q are damaged", len(back), found, damaged)
	}
	return back
}

func (m *purgeModel) undoAll(d *replicatest.Device) {
	taken := map[string]bool{}
	for _, r := range m.state(d).List(true) {
		taken[r.Path] = !r.Trashed
	}
	back := m.undo(d, transfer.Unpurging{})
	var due []*purge
	for _, p := range slices.Backward(m.purges) {
		if p.heard[d] && !p.back[d] && !p.final[d] {
			due = append(due, p)
		}
	}
	// Of a record that was purged twice at once, and made final after the first, only what the second added is left.
	isPartlyFinal := func(p *purge) bool {
		return slices.ContainsFunc(p.rivals, func(o *purge) bool { return o.final[d] && o.overlaps(p) })
	}
	var unmatched []*purge
	paths := map[string]bool{}
	for _, r := range back {
		paths[r.path] = paths[r.path] || !r.trashed
	}
	for _, p := range due {
		named := p.path != "recovered"
		i := slices.IndexFunc(back, func(r picture) bool {
			return r.sameAs(p.picture) && (!named || strings.HasPrefix(r.path, p.path)) && containsAll(r.all, p.all)
		})
		if i < 0 {
			unmatched = append(unmatched, p)
			continue
		}
		if named && !p.trashed && !taken[p.path] && !paths[p.path] && !p.hasDouble() {
			m.failf("%+v did not get its free path, but %q", p.picture, back[i].path)
		}
		back, p.back[d], p.doubled = slices.Delete(back, i, i+1), true, p.doubled || isPartlyFinal(p)
		m.undone++
	}
	for _, p := range unmatched {
		// Under its line a device has only a snapshot. That may have settled a conflict, or let go of an old value, which
		// the purge's device still had.
		i := slices.IndexFunc(back, func(r picture) bool {
			return p.conflicts && maps.Equal(r.fields, p.fields) && containsAll(r.all, p.all) || r.sameAs(p.picture) && containsAll(p.all, r.all)
		})
		if i >= 0 && m.drewLine[d] {
			back, p.back[d], p.doubled = slices.Delete(back, i, i+1), true, p.doubled || isPartlyFinal(p)
			continue
		}
		// Two purges of the same values at once give them back once.
		p.back[d] = slices.ContainsFunc(m.purges, func(o *purge) bool { return o.back[d] && o.hasDouble() && o.doubles(p) })
		if p.doubled = p.doubled || p.back[d]; !p.back[d] && !isPartlyFinal(p) {
			m.failf("%+v did not come back, but %+v", p.picture, back)
		}
	}
	for _, r := range back {
		if !slices.ContainsFunc(m.purges, func(p *purge) bool {
			return !p.final[d] && (p.doubled || isPartlyFinal(p)) && containsAll(p.all, r.current)
		}) {
			m.failf("%+v came back, and is no purge that is due", r)
		}
	}
}

func (p *purge) overlaps(o *purge) bool {
	return p.path == o.path || slices.ContainsFunc(p.all, func(s string) bool { return slices.Contains(o.all, s) })
}

func (p *purge) doubles(o *purge) bool { return p.overlaps(o) && maps.Equal(p.fields, o.fields) }

func (p *purge) hasDouble() bool { return slices.ContainsFunc(p.rivals, p.doubles) }

func containsAll(all, some []string) bool {
	return !slices.ContainsFunc(some, func(s string) bool { return !slices.Contains(all, s) })
}

// theft overwrites a record, at times more often than a snapshot keeps, and purges it. The owner undoes all that.
func (m *purgeModel) theft(thief, owner *replicatest.Device, path string) {
	m.meet(thief, owner)
	m.undoAll(owner)
	m.meet(thief, owner)
	want, since := m.picture(thief, path), m.Wall
	m.Wall++
	for range oneOf(m.random, 1, 12) {
		m.set(thief, path, "password")
	}
	decoy := fmt.Sprint("decoy ", m.values)
	m.set(thief, decoy, "password")
	m.purge(thief, decoy) // It is all the thief's, and so comes back only without --since.
	m.checkpoint(thief)
	p := m.purge(thief, path)
	m.meet(thief, owner)
	back := m.undo(owner, transfer.Unpurging{Leaves: func(o records.Origin) bool { return o.Time > since }})
	for _, other := range m.purges[:len(m.purges)-1] {
		want.all = slices.DeleteFunc(want.all, func(s string) bool { return slices.Contains(other.all, s) }) // It is that purge's to give back.
	}
	if len(back) != 1 || !back[0].sameAs(want) || !containsAll(back[0].all, want.all) {
		m.failf("--since gave back %+v, and not %+v", back, want)
	}
	p.back[owner] = true
	m.undone++
}

func (m *purgeModel) step() {
	i := m.random.IntN(len(m.devices))
	d, other := m.devices[i], m.devices[(i+1+m.random.IntN(2))%len(m.devices)]
	all := m.state(d).Paths(true)
	switch n := m.random.IntN(40); {
	case n < 17:
		m.edit(d)
	case n < 23 && len(all) > 0:
		m.purge(d, oneOf(m.random, all...))
	case n < 32:
		m.meet(d, other)
	case n < 34:
		m.checkpoint(d)
	case n < 37:
		m.undoAll(d)
	case n < 39:
		m.makeFinal(d)
	default:
		m.meet(d, other)
		if r, err := m.state(d).Get("bank"); err == nil && !r.Trashed && r.Fields["password"] != "" && len(r.Conflicts) == 0 {
			m.theft(d, other, "bank")
		}
	}
}

// settle lets all devices hear everything, and erase to one checkpoint.
func (m *purgeModel) settle() {
	for round := range 4 {
		for i, d := range m.devices {
			m.meet(d, m.devices[(i+1)%len(m.devices)])
		}
		if round == 1 {
			m.set(m.devices[0], "last", "password")
			m.purge(m.devices[0], "last")
			m.checkpoint(m.devices[0])
		}
	}
}

// checkBytes requires that no key opens a final value on a device, unless a record that is not final has it too.
func (m *purgeModel) checkBytes(d *replicatest.Device) {
	var spared []string
	for _, path := range m.state(d).Paths(true) {
		spared = append(spared, m.picture(d, path).all...)
	}
	for _, p := range m.purges {
		if !p.final[d] {
			spared = append(spared, p.all...)
		}
	}
	plain := d.Plaintexts(m.Paper, d.AtticFiles)
	for _, p := range m.purges {
		for _, text := range p.all {
			_, value, _ := strings.Cut(text, "=")
			if strings.HasPrefix(value, "<") && bytes.Contains(plain, []byte(value)) && !slices.Contains(spared, text) {
				m.failf("%s still has the bytes of %s", d.Keys.Identity.Name, text)
			}
		}
	}
	if d.Horizon.StoresFinalHistory() {
		m.failf("%s says that it has final history still", d.Keys.Identity.Name)
	}
}

func TestEachPurgeGivesBackItsRecordOnce(t *testing.T) {
	testrun.Long(t)
	seeds, undone := 40, 0
	// More seeds try more orders of purges; the gain was not measured. It is unset to keep the test quick. Set it after
	// a change to purging or undoing. See journal/bugs/L5-undo-gives-back-the-wrong-record.md.
	if n, err := strconv.Atoi(os.Getenv("KEYSTEAD_PURGE_SEEDS")); err == nil {
		seeds = n
	}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			m := &purgeModel{random: rand.New(rand.NewPCG(seed, 0)), bytes: rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})}
			m.Vault, m.devices = replicatest.NewVault(t, 3)
			m.drewLine = map[*replicatest.Device]bool{}
			for range 60 {
				m.step()
			}
			m.settle()
			for _, d := range m.devices {
				m.checkBytes(d)
			}
			for _, d := range m.devices {
				m.undoAll(d)
				if again := m.undo(d, transfer.Unpurging{}); again != nil {
					m.failf("%+v came back twice", again)
				}
			}
			undone += m.undone
		})
	}
	if undone < 2*seeds {
		t.Errorf("only %d purges were undone", undone)
	}
}
