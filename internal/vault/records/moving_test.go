package records

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/format"
)

func former(s *State) Former {
	return Former{
		State: s, Vault: format.Hash{1}, Self: format.DeviceID{2},
		Name: func(id format.DeviceID) string { return fmt.Sprint("d", id[0]) }, Holds: func(format.Hash) bool { return true },
	}
}

func moved(t tester, name byte, from Former) *device {
	d := newDevice(t, name)
	d.save(d.MoveIn(d.now, d.random, from))
	d.bring(from)
	return d
}

func (d *device) bring(from Former) int {
	d.SetStore(storesAll)
	draft, values, err := d.Bring(d.now, d.random, from)
	d.save(draft, err)
	return values
}

// told lists all that a state tells the owner, without the IDs of values and edits, which a move changes.
func told(t tester, s *State) (lines []string) {
	add := func(parts ...any) { lines = append(lines, fmt.Sprintln(parts...)) }
	v := present(t, s)
	for _, r := range v.Records {
		if s.lookup(r.Path).hollow {
			r.Created = s.shownAge(s.lookup(r.Path)) // A move dates it, as an edit would.
		}
		add("record", r.Path, r.Fields, r.Files, r.Created, r.Modified, r.Archived, r.Trashed)
		for _, x := range must(s.History(r.Path)) {
			if !x.Unset && x.Field != FieldPath && x.Field != FieldState {
				add("history", r.Path, x.Field, x.Value, x.Time, x.Current, x.Replaced)
			}
		}
	}
	for _, c := range v.Conflicts {
		add("conflict", c.Path, c.Field, texts(c.Values))
	}
	for _, x := range v.Held {
		add("held", claimed(x.Path), x.Field, x.Value, x.Unset, x.Time)
	}
	slices.Sort(lines)
	return lines
}

func tellsTheSame(t tester, what string, next, old *State) {
	t.Helper()
	got, want := told(t, next), told(t, old)
	without := func(a, b []string) []string {
		return slices.DeleteFunc(slices.Clone(a), func(line string) bool { return slices.Contains(b, line) })
	}
	if !slices.Equal(got, want) {
		t.Fatalf("%s, %d lines have become %d:\ngained %q\n  lost %q", what, len(want), len(got), without(got, want), without(want, got))
	}
}

// someState returns the end of a random history, perhaps as a checkpoint has it.
func someState(t *rapid.T, batches []Batch) *State {
	if rapid.Bool().Draw(t, "compacted") {
		return load(t, nil, checkpoint(t, batches))
	}
	return load(t, batches)
}

func TestAMoveChangesNothingThatTheOwnerSees(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		old := someState(t, newWorld(t).all)
		next := moved(t, 20, former(old))
		tellsTheSame(t, "after a move", next.State, old)
		equal(t, "left to bring", next.bring(former(old)), 0)
		next.compact()
		tellsTheSame(t, "after a checkpoint", next.State, old)
		second := former(next.State)
		second.Vault = format.Hash{2}
		third := moved(t, 21, second)
		tellsTheSame(t, "after a second move", third.State, old)
		equal(t, "brought from two moves behind", []any{third.CameFrom(format.Hash{1}), third.bring(former(old))}, []any{true, 0})
	})
}

// standingValues lists the values of fields that are current or in conflict.
func standingValues(s *State) (values []string) {
	for _, r := range s.List(true) {
		for _, v := range must(s.History(r.Path)) {
			if !v.Replaced && !v.Unset && !strings.HasPrefix(v.Field, "@") {
				values = append(values, v.Value)
			}
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}

func (d *device) acceptAllHeld() { d.save(d.Accept(d.now, d.random, idsOf(d.Held())...)) }

func TestAcceptingAfterAMoveReplacesNothingThatItWouldHaveSpared(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		old := newDevice(t, 19)
		old.State = someState(t, newWorld(t).all)
		next := moved(t, 20, former(old.State))
		old.acceptAllHeld()
		next.acceptAllHeld()
		for _, value := range standingValues(old.State) {
			equal(t, value+" stands", slices.Contains(standingValues(next.State), value), true)
		}
	})
}

func TestAFollowerBringsAsHeldAllThatOnlyItHad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		had := pick(t, w.cuts)
		next, follower := moved(t, 20, former(someState(t, had))), someState(t, pick(t, w.devices).batches)
		before := next.Export()
		next.bring(former(follower))
		equal(t, "records", next.Export(), before)
		equal(t, "brought a second time", next.bring(former(follower)), 0)
		values := follower.Held()
		for _, r := range follower.List(true) {
			values = append(values, must(follower.History(r.Path))...)
		}
		for _, v := range values {
			if !v.Unset && !slices.ContainsFunc(had, func(b Batch) bool { return b.Rev == v.Origin.Rev }) {
				same := func(o Value) bool { return o.Field == v.Field && o.Value == v.Value && !o.Replaced }
				shown := slices.ContainsFunc(next.List(true), func(r Record) bool { return slices.ContainsFunc(must(next.History(r.Path)), same) })
				equal(t, fmt.Sprintf("%+v has come", v), shown || slices.ContainsFunc(next.Held(), same), true)
			}
		}
	})
}

func TestWhatAFollowerBringsReplacesOnlyWhatItSaw(t *testing.T) {
	thief, a, b := newDevice(t, 1), newDevice(t, 2), newDevice(t, 3)
	for _, path := range []string{"bank", "mail", "gone", "shop", "junk"} {
		a.set(path, "password", "first")
	}
	b.set("bank", "username", "ann")
	meet(thief, a, b)
	next := moved(t, 20, former(a.State))
	equal(t, "the writer of a moved value", slices.DeleteFunc(must(next.History("bank")), func(v Value) bool { return v.Value != "ann" })[0].Earlier, "d3")
	next.purge("gone")
	next.set("mail", "password", "new vault's")
	next.compact()
	b.set("bank", "password", "second")
	b.set("bank", "password", "third")
	b.set("mail", "password", "follower's")
	b.remove("junk")
	thief.set("shop", "password", "thief's")
	meet(thief, b)
	from := former(b.State)
	from.Self = b.id
	equal(t, "values brought", next.bring(from), 5)
	held := next.Held()
	equal(t, "the last", []any{held[4].Value, held[4].Earlier, held[4].Writer}, []any{"thief's", "d1", thief.id})
	equal(t, "the first", []any{held[0].Value, held[0].Earlier, held[0].Writer}, []any{"third", "", next.id})
	next.discard(held[4])
	next.acceptAllHeld()
	equal(t, "brought by the next device", next.bring(from), 0)
	equal(t, "paths", next.Paths(false), []string{"bank", "mail", "shop"})
	equal(t, "values", standingValues(next.State), []string{"ann", "first", "follower's", "new vault's", "third"})
	next.wantCounts(3, 1, 0)
}

func TestAnAttachmentThatTheMoverLacksComesWithAFollower(t *testing.T) {
	a := newDevice(t, 2)
	seal := func(text string) File {
		return must(Seal(bytes.NewReader([]byte(text)), a.random, func([]byte) error { return nil }))
	}
	late := seal("late")
	a.load(Entry{Path: "bank", Fields: map[string]string{"password": "x"}, Files: []NamedFile{{"card", seal("old")}, {"scan", late}}})
	a.save(a.Attach(a.now, a.random, "bank", "card", late))
	lacking := former(a.State)
	lacking.Holds = func(h format.Hash) bool { return h != late.Chunks[0] }
	equal(t, "named", len(lacking.Unmovable()), 2)
	next := moved(t, 20, lacking)
	equal(t, "attachments shown", len(must(next.Get("bank")).Files), 0)
	equal(t, "earlier ones", len(next.EarlierFiles()), 1)
	equal(t, "brought", next.bring(former(a.State)), 2)
	next.acceptAllHeld()
	equal(t, "attachments", must(next.Get("bank")).Files, must(a.Get("bank")).Files)
}

func TestTheWordOfAMoveIsAnOrdinaryEdit(t *testing.T) {
	thief, a := newDevice(t, 1), newDevice(t, 2)
	isMoved := func() bool { _, _, is := a.MovedTo(); return is }
	thief.save(thief.Leave(thief.now, thief.random, format.Hash{7}))
	meet(thief, a)
	a.compact()
	equal(t, "moved, and what is listed", []any{isMoved(), len(a.Export())}, []any{true, 0})
	a.save(a.Stay(a.now, a.random))
	equal(t, "moved after it was taken back", isMoved(), false)
	thief.save(thief.Leave(thief.now, thief.random, format.Hash{8}))
	meet(thief, a)
	a.hold(thief, 1)
	equal(t, "moved by a removed device", isMoved(), false)
	a.wantCounts(0, 0, 0)
}
