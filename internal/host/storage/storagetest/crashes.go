package storagetest

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// state is all that a restart finds in a folder. Each part is nil if there is none.
type state struct {
	vault, earlier, old model
	attic               []string // each file holds its own name
}

func (s state) String() string {
	return fmt.Sprint("vault ", s.vault, ", earlier ", s.earlier, ", old ", s.old, ", attic ", s.attic)
}

// step is one call that a device makes, or a few. A crash must leave the state before it or the one after.
type step struct {
	name  string
	do    func(*device) error
	after state
	// exact says that a failure leaves the state before, unless it is ErrMaybeSaved.
	exact bool
}

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

// life returns the steps of a folder that meets everything once.
func life() (steps []step) {
	var now state
	add := func(name string, do func(*device) error) { steps = append(steps, step{name: name, do: do, after: now}) }
	commit := func(name string, writes ...kv.Write) {
		now.vault = now.vault.with(writes...)
		steps = append(steps, step{name, func(d *device) error { return d.Commit(writes) }, now, true})
	}
	keys, file := put(kv.Meta, "keys", "first"), chunk("a file")

	now.vault = model{}.with(keys)
	add("create", func(d *device) error { return d.install(nil, keys) })
	commit("an edit", put(kv.Log, "1", "header"), put(kv.Bodies, "1", "body"), put(kv.Meta, "state", "1"))
	commit("an attachment", file, put(kv.Meta, "state", "2"), put(kv.Findings, "empty", ""))
	add("tidy", func(d *device) error { return d.Tidy() })
	commit("an import", put(kv.Bodies, "2", strings.Repeat("records ", 40<<10)), put(kv.Meta, "state", "3"))
	now.attic = []string{historyFile}
	add("fill the attic", func(d *device) error { return d.folder.AddToAttic(historyFile, []byte(historyFile)) })
	add("begin erasing", func(d *device) error { d.Erasing(); return nil })
	commit("erase", erase(file), erase(put(kv.Bodies, "2", "")), put(kv.Meta, "state", "4"))
	add("scrub", func(d *device) error { return d.ScrubInTurns(txn.AtOnce) })
	commit("another edit", put(kv.Meta, "state", "5"))
	add("restart", func(d *device) error { return d.restart() })

	second := put(kv.Meta, "keys", "second")
	now.vault, now.earlier = model{}.with(second), now.vault
	add("pair again", func(d *device) error { return d.install(func() error { return d.SetAside(noon) }, second) })
	earlier := storage.KeptName(noon, storage.EarlierSuffix)
	now.earlier = now.earlier.with(erase(keys))
	add("disarm the earlier store", func(d *device) error {
		return d.folder.AmendEarlier(earlier, func(kv.Disk) ([]kv.Write, error) { return []kv.Write{erase(keys)}, nil })
	})
	add("seal the earlier store", func(d *device) error {
		kept, err := d.medium.OpenEarlier(d.medium.Dir, earlier)
		if err != nil {
			return err
		}
		return errors.Join(d.folder.KeepSealed(kept, func(w io.Writer) error { _, err := io.WriteString(w, "backup"); return err }), kept.Close())
	})
	now.earlier = nil
	add("drop the earlier store", func(d *device) error { return d.folder.DropEarlier(earlier) })

	third := put(kv.Meta, "keys", "third")
	now.vault, now.old, now.attic = model{}.with(third), now.vault, []string{movedFile}
	add("move", func(d *device) error { return d.move(third) })
	now.attic = nil
	add("empty the attic", func(d *device) error { return d.folder.RemoveFromAttic(movedFile) })
	now.old = nil
	add("drop the old vault", func(d *device) error { return d.folder.DropOld() })
	return steps
}

// move changes the folder to a vault with some writes, and one file in its attic.
func (d *device) move(writes ...kv.Write) error {
	dir, err := d.folder.NextDir()
	if err != nil {
		return err
	}
	next := lock(d.t, d.medium, dir)
	defer next.release()
	if !next.folder.IsNext() || d.folder.IsNext() {
		d.t.Fatal("the wrong folder is the next")
	}
	if err = next.install(nil, writes...); err == nil {
		err = next.folder.AddToAttic(movedFile, []byte(movedFile))
	}
	if err == nil {
		err = d.Supplant(next.Store)
	}
	if err != nil {
		return err
	}
	next.release()
	return d.restart()
}

// survey opens a folder that nobody holds, as a restart would.
func survey(t testing.TB, m *Medium) (s state) {
	t.Helper()
	d := lock(t, m, m.Dir)
	defer d.release()
	if !d.folder.HasVault() {
		return s
	}
	var err error
	d.Store, err = d.folder.Open()
	ok(t, errors.Join(err, d.Audit()))
	if s.vault = read(t, d); d.Behind() {
		t.Fatal("a crash has made the store look restored")
	}
	ok(t, d.Commit([]kv.Write{put(kv.Meta, "it works", "")}))
	s.attic, err = d.folder.Attic()
	ok(t, err)
	for _, name := range s.attic {
		if data, err := d.folder.ReadAttic(name); string(data) != name {
			t.Fatalf("%s in the attic has %q: %v", name, data, err)
		}
	}
	names, err := m.Earlier(m.Dir)
	ok(t, err)
	for _, name := range names {
		kept, err := m.OpenEarlier(m.Dir, name)
		if errors.Is(err, storage.ErrNotEarlier) {
			continue
		}
		ok(t, err)
		if found := read(t, kept); found.String() != s.vault.String() { // A copy of a folder parts a file's two names.
			s.earlier = found
		}
		ok(t, kept.Close())
	}
	if dir := d.folder.OldDir(); dir != "" {
		old, err := m.Snapshot(t.Context(), dir)
		ok(t, err)
		s.old = read(t, old)
	}
	return s
}

func (s state) isOneOf(t testing.TB, when string, allowed ...state) {
	t.Helper()
	if !slices.ContainsFunc(allowed, func(a state) bool { return a.String() == s.String() }) {
		t.Fatalf("%s leaves\n%v\nwant one of\n%v", when, s, allowed)
	}
}

func crashesAtEveryWrite(t *testing.T, m *Medium) {
	d, before, crashes := lock(t, m, m.Dir), state{}, 0
	for _, s := range life() {
		m.AtWrite = func() error {
			crashes++
			survey(t, m.Copy()).isOneOf(t, fmt.Sprintf("crash %d, in %q,", crashes, s.name), before, s.after)
			return nil
		}
		ok(t, s.do(d))
		survey(t, m.Copy()).isOneOf(t, fmt.Sprintf("a crash after %q", s.name), s.after)
		before = s.after
	}
	m.AtWrite = nil
	if t.Log(crashes, "crashes"); crashes < len(life()) {
		t.Fatal("the medium hides its writes")
	}
}

var errPlanted = errors.New("a planted failure")

func failsAtEveryWrite(t *testing.T, open func(*testing.T) *Medium) {
	for n, reached := 1, true; reached; n++ {
		reached = false
		t.Run(strconv.Itoa(n), func(t *testing.T) { reached = failsAtWrite(t, open(t), n) })
	}
}

// failsAtWrite lives the folder's life until the step in which its nth write fails, and reports whether there was one.
func failsAtWrite(t *testing.T, m *Medium, n int) (reached bool) {
	left := n
	m.AtWrite = func() error {
		if left--; left == 0 {
			return errPlanted
		}
		return nil
	}
	d, allowed, when := lock(t, m, m.Dir), []state{{}}, ""
	for _, s := range life() {
		switch err := s.do(d); {
		case err == nil:
			allowed = []state{s.after}
		case left > 0:
			t.Fatalf("%s: %v", s.name, err)
		case !s.exact || errors.Is(err, storage.ErrMaybeSaved):
			allowed = append(allowed, s.after)
		}
		if when, reached = fmt.Sprintf("failure %d, in %q,", n, s.name), left <= 0; !reached {
			continue
		}
		if s.exact { // A device goes on after these, and what it then shows must last.
			ok(t, d.Trim())
			shown := s.after
			shown.vault = read(t, d)
			shown.isOneOf(t, when, allowed...)
			allowed = []state{shown}
		}
		break
	}
	m.AtWrite = nil
	d.release()
	survey(t, m).isOneOf(t, when, allowed...)
	return reached
}

// These are names as an attic gives them. A folder lists no others.
const historyFile, movedFile = "20260101T120000Z-0123456789abcdef", "20260102T120000Z-fedcba9876543210"
