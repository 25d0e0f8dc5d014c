package ops

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/kinds"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records"
)

// Window is how many records Browse gives at once.
const Window = 80

// The shelves that are no kind of record.
const (
	shelfFavorites = "favorites"
	shelfArchive   = "archive"
	shelfTrash     = "trash"
)

type (
	// Browsing asks for some of the records that hold all the words, or of all.
	Browsing struct {
		Words string `json:"words"`
		// Shelf is a kind of record, "favorites", "archive", "trash", or empty for all in use.
		// A search of those in use includes the archive. One of the trash goes by what a row shows.
		Shelf string `json:"shelf"`
		// Folder, with its slash, leaves only what is in it or below it.
		Folder string `json:"folder"`
		// First is how many records to skip. Near the end, fewer are.
		First int `json:"first"`
	}
	// Browsed is a window on a list, so that a screen costs the same in a vault of any size.
	Browsed struct {
		Total int         `json:"total"`
		First int         `json:"first"` // how many records come before Rows
		Rows  []ListedRow `json:"rows"`
	}
	// ListedRow is a record without its fields.
	ListedRow struct {
		keystead.Record
		Kind     kinds.Kind `json:"kind"`
		Favorite bool       `json:"favorite"`
		// Main is the field that is most often copied, if the record has that.
		Main *kinds.Place `json:"main"`
		// About tells apart records that have no user name: a card's brand, a person's name, or the category.
		About string `json:"about"`
	}
)

// Browse lists or searches, a window at a time. Its result holds no secret.
var Browse = method("browse", NeedsKeys, func(v *vault, in Browsing) (Browsed, error) {
	found, err := matching(v, in)
	if err != nil {
		return Browsed{}, err
	}
	order := orderForPeople(found, in.Words)
	out := Browsed{Total: len(found), First: max(0, min(in.First, len(found)-Window))}
	for _, at := range order[out.First:min(out.First+Window, len(found))] {
		r, err := v.Inspect(at.Path)
		if errors.Is(err, keystead.ErrNotFound) { // It has just moved, and an event will say so.
			continue
		} else if err != nil {
			return Browsed{}, err
		}
		out.Rows = append(out.Rows, rowOf(r))
	}
	return out, nil
})

// KindOf returns the kind of a record that has its fields.
func KindOf(r keystead.Record) kinds.Kind {
	return kinds.Of(r.Fields["category"], records.SignsIn(r.Fields))
}

func rowOf(r keystead.Record) ListedRow {
	row := ListedRow{Record: r, Kind: KindOf(r), Favorite: r.Fields["favorite"] == "true"}
	var about []string
	for _, p := range kinds.Form(row.Kind, r.Fields) {
		switch value := r.Fields[p.Name]; {
		case value == "":
		case p.Main:
			row.Main = &p
		case p.Telling:
			about = append(about, value)
		}
	}
	if row.Kind != kinds.Card && row.Kind != kinds.Identity {
		about = []string{Masked("category", r.Fields["category"])}
	}
	const longest = 100
	text := strings.Join(about, " ")
	row.About = strings.ToValidUTF8(text[:min(len(text), longest)], "")
	row.Fields, row.Attachments, row.Version = nil, nil, ""
	return row
}

type ranked struct {
	*keystead.Label
	rank int
	name string
}

// orderForPeople goes by the alphabet of the names, whatever their case, accents and folders. But a name that begins with
// what was typed comes first, and so does a favourite.
func orderForPeople(found []keystead.Label, words string) []ranked {
	typed := names.Fold(strings.TrimSpace(words))
	all := make([]ranked, len(found))
	for i := range found {
		l := &found[i]
		all[i] = ranked{Label: l, name: names.Fold(l.Path[len(folderOf(l.Path)):])}
		if !strings.HasPrefix(all[i].name, typed) {
			all[i].rank += 2
		}
		if !l.Favorite {
			all[i].rank++
		}
	}
	slices.SortFunc(all, func(a, b ranked) int {
		if order := cmp.Or(a.rank-b.rank, strings.Compare(a.name, b.name)); order != 0 {
			return order
		}
		return strings.Compare(a.Path, b.Path)
	})
	return all
}

// folderOf returns the folder of a path, with its slash. A slash at the very end is part of the name.
func folderOf(path string) string {
	return path[:strings.LastIndexByte(strings.TrimSuffix(path, "/"), '/')+1]
}

func matching(v *vault, in Browsing) ([]keystead.Label, error) {
	words := strings.Fields(names.Fold(in.Words))
	if in.Shelf == shelfTrash {
		return matchingTrash(v, words)
	}
	all, err := v.Labels(in.Words)
	return slices.DeleteFunc(all, func(l keystead.Label) bool {
		switch {
		case l.Trashed || !strings.HasPrefix(l.Path, in.Folder):
			return true
		case in.Shelf == shelfArchive:
			return !l.Archived
		case l.Archived && len(words) == 0:
			return true
		case in.Shelf == shelfFavorites:
			return !l.Favorite
		}
		return in.Shelf != "" && in.Shelf != string(kinds.Of(l.Category, l.SignsIn))
	}), err
}

func matchingTrash(v *vault, words []string) (found []keystead.Label, err error) {
	all, err := v.List(true)
	for _, r := range all {
		if r.Trashed && holdsAll(names.Fold(r.Path+" "+r.Login+" "+r.Site), words) {
			found = append(found, keystead.Label{Path: r.Path})
		}
	}
	return found, err
}

func holdsAll(text string, words []string) bool {
	for _, word := range words {
		if !strings.Contains(text, word) {
			return false
		}
	}
	return true
}

// Masked returns a value as a screen shows it unasked. One that is not text is hidden too, since JSON would change it.
func Masked(field, value string) string {
	const mask = "••••••••"
	switch {
	case value == "":
		return ""
	case !utf8.ValidString(value):
		return mask
	}
	return records.Masked(field, value, mask)
}
