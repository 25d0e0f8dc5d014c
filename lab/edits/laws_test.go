package edits

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/site"
)

// These laws need no model. Each compares two ways to one state, by all that an owner or a client can then do with a login:
// read it, look its sites up, settle its conflicts either way, and import again.

var loginSites = []string{"https://a.test", "https://b.test", "https://c.test"}

// loginStory is random commands on one imported login.
type loginStory struct {
	t      *testing.T
	random *rand.Rand
	item   transfer.Entry // as the other product has it now
	told   []string
	values int // drawn so far
}

func newLoginStory(t *testing.T, seed uint64) (*loginStory, *recordstest.Device) {
	s := &loginStory{t: t, random: rand.New(rand.NewPCG(seed, 2)), item: transfer.Entry{
		Path: "bank", Modified: 1, Source: transfer.Source{Product: "Other", ID: "1"},
		Fields: map[string]string{"username": "ann", "password": "first", "url": loginSites[0]},
	}}
	d := recordstest.NewDevice(t, 1)
	d.Load(s.item)
	for range s.random.IntN(4) {
		s.command(d)
	}
	return s, d
}

func (s *loginStory) someFields() map[string]string {
	fields := map[string]string{}
	for range 1 + s.random.IntN(2) {
		name := []string{"password", "password", "username", "url", "url2", "totp", "notes"}[s.random.IntN(7)]
		s.values++
		if fields[name] = fmt.Sprint("v", s.values); site.IsField(name) {
			fields[name] = loginSites[s.random.IntN(len(loginSites))]
		}
	}
	return fields
}

func (s *loginStory) laterItem() transfer.Entry {
	item := s.item
	item.Fields, item.Modified = maps.Clone(item.Fields), item.Modified+1
	maps.Copy(item.Fields, s.someFields())
	return item
}

// command runs one, and returns its name and its edit, if it made any.
func (s *loginStory) command(d *recordstest.Device) (name, saved string) {
	var with any
	switch name = []string{"import", "import", "import as 0.8.0", "set", "set", "keep imported", "keep current"}[s.random.IntN(7)]; name {
	case "import":
		s.item = s.laterItem()
		saved, _ = d.Load(s.item)
		with = s.item.Fields
	case "import as 0.8.0":
		rivals := s.someFields()
		saved, with = d.ImportAsFormer("bank", nil, rivals), rivals
	case "set":
		set := s.someFields()
		saved, with = d.Save(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: "bank", Set: set})), set
	default:
		saved = d.Keep("bank", name == "keep imported")
	}
	s.told = append(s.told, fmt.Sprint(d.ID[0], " ", name, " ", with))
	return name, saved
}

// fork returns another device with the same edits, as they stand.
func (s *loginStory) fork(d *recordstest.Device) *recordstest.Device {
	other := recordstest.NewDevice(s.t, byte(100+len(s.told)))
	other.Receive(d.Batches...)
	return other
}

func loginAsSeen(state *records.State) (lines []string) {
	lines = append(lines, fmt.Sprint("get ", recordstest.Must(state.Get("bank")).Fields))
	for _, c := range state.ConflictsAt("bank") {
		for _, v := range c.Values {
			lines = append(lines, fmt.Sprintf("conflict %s=%q current %v imported %v", c.Field, v.Value, v.Current, v.Rival))
		}
	}
	for _, address := range loginSites {
		for _, l := range state.Logins(recordstest.Must(site.ParsePage(address))) {
			lines = append(lines, fmt.Sprint(address, " gets ", l.Fields, " crossed ", l.Crossed))
		}
	}
	return lines
}

// outlook is all that a device shows, and would show after each next step.
func (s *loginStory) outlook(d *recordstest.Device, next []transfer.Entry) string {
	lines := loginAsSeen(d.State)
	for _, imported := range []bool{false, true} {
		after := s.fork(d)
		after.Keep("bank", imported)
		lines = append(append(lines, fmt.Sprint("-- kept imported: ", imported)), loginAsSeen(after.State)...)
	}
	for _, item := range next {
		after := s.fork(d)
		_, outcomes := after.Load(item)
		lines = append(append(lines, fmt.Sprint("-- imported ", item.Fields, outcomes)), loginAsSeen(after.State)...)
	}
	return strings.Join(lines, "\n")
}

// holdLaw reports the shortest story whose two outlooks differ.
func holdLaw(t *testing.T, play func(s *loginStory, d *recordstest.Device) (got, want string)) {
	broken, shortest := 0, ""
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		s, d := newLoginStory(t, seed)
		if got, want := play(s, d); got != want {
			report := fmt.Sprintf("seed %d:\n%s\n== got\n%s\n== want\n%s", seed, strings.Join(s.told, "\n"), got, want)
			if broken++; shortest == "" || len(report) < len(shortest) {
				shortest = report
			}
		}
	}
	if broken > 0 {
		t.Errorf("%d of %d stories break the law, as does %s", broken, *seeds, shortest)
	}
}

func onlyNotes(writes []records.Write) bool {
	return !slices.ContainsFunc(writes, records.Write.Notable) ||
		slices.ContainsFunc(writes, func(w records.Write) bool { return w.Of.Header().Flags&codec.ChangeKept != 0 })
}

func TestAcceptingAllEqualsAPlainSync(t *testing.T) {
	holdLaw(t, func(s *loginStory, laptop *recordstest.Device) (got, want string) {
		phone := recordstest.NewDevice(t, 2)
		phone.Receive(laptop.Batches...)
		phone.Now = laptop.Now
		for range 1 + s.random.IntN(3) {
			// An import that only notes the file's date, or that the file agrees, holds no value that could be accepted.
			if _, saved := s.command(phone); saved != "" && onlyNotes(phone.LastWrites()) {
				return "", ""
			}
		}
		laptop.Receive(phone.Batches...)
		laptop.Now = phone.Now
		laptop.Hold(phone, 0)
		laptop.AcceptAllHeld()
		next := []transfer.Entry{s.item, s.laterItem()}
		return s.outlook(laptop, next), s.outlook(phone, next)
	})
}

func TestACommandAndItsUndoEqualNothing(t *testing.T) {
	holdLaw(t, func(s *loginStory, d *recordstest.Device) (got, want string) {
		before, next := s.fork(d), []transfer.Entry{s.item, s.laterItem()}
		name, saved := s.command(d)
		switch name {
		case "import as 0.8.0": // That release did not record which rivals it replaced.
			return "", ""
		case "import": // The vault still knows the file's date, so that an older file rolls nothing back.
			next = nil
		}
		if draft, err := edit.Undo(d.State, d.Now, d.Random, saved); saved != "" && err == nil {
			d.Save(draft, nil)
		}
		return s.outlook(d, next), s.outlook(before, next)
	})
}
