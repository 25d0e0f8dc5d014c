package transfer

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records"
)

// Changed is an entry that an import adds beside a record which seems to be another version of it.
// The owner must hear of it, since reads of that record go on giving what may be a dead password.
type Changed struct {
	Path    string   // of the record
	AddedAs string   // the path that the entry gets
	Fields  []string // those that differ
	InFile  bool     // the record is added by the same import, and has another password
}

// login tells an account from others, wherever its record has been moved to.
type login struct{ username, url string }

func loginOf(fields map[string]string) login { return login{fields["username"], fields["url"]} }

// logins finds the records outside the trash that have a user's name and an address.
type logins struct {
	s       *records.State
	records map[login]*records.Merged
}

func loginsIn(s *records.State) logins {
	found := logins{s, map[login]*records.Merged{}}
	var h records.Heads
	for _, r := range s.InOrder((*records.Merged).Active) {
		h = r.Heads(h[:0])
		if l := loginOf(h.Fields()); l.username != "" && l.url != "" && found.records[l] == nil {
			found.records[l] = r.Merged
		}
	}
	return found
}

// changed compares an added entry with the record of its login, or else with the one at the path that it asked for.
func (l logins) changed(path string, added Entry) (Changed, bool) {
	r, there := l.records[loginOf(added.Fields)], l.s.Lookup(path)
	if there.Active() && (r == nil || loginOf(there.Heads(nil).Fields()) == loginOf(added.Fields)) {
		r = there
	}
	if r == nil || added.Trashed {
		return Changed{}, false
	}
	fields := r.Heads(nil).Fields()
	either := maps.Collect(maps.All(fields))
	maps.Copy(either, added.Fields)
	differing := slices.DeleteFunc(slices.Sorted(maps.Keys(either)), func(name string) bool { return added.Fields[name] == fields[name] })
	return Changed{Path: l.s.ShownPath(r), AddedAs: added.Path, Fields: differing}, len(differing) > 0
}

func hasOtherPassword(a, b Entry) bool {
	return loginOf(a.Fields) == loginOf(b.Fields) && a.Fields["password"] != b.Fields["password"]
}
