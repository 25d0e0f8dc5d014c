package ops

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records"
)

// PageSize is how many records Browse gives at once.
const PageSize = 50

type (
	// Browsing asks for some of the records that hold all the words, or of all.
	Browsing struct {
		Words string `json:"words"`
		// Shelf is "archive", "trash", or empty for the rest. A search of the rest includes the archive. One of the trash goes by what a row shows.
		Shelf string `json:"shelf"`
		// Page counts from zero. One past the last gives the last.
		Page int `json:"page"`
	}
	// Browsed is one page of a list, so that a screen costs the same in a vault of any size.
	Browsed struct {
		Total int               `json:"total"`
		Page  int               `json:"page"`
		First int               `json:"first"` // how many records come before Rows
		Rows  []keystead.Record `json:"rows"`
	}
)

// Browse lists or searches, a page at a time. Its result holds no secret.
var Browse = method("browse", NeedsKeys, func(v *vault, in Browsing) (Browsed, error) {
	paths, err := matching(v, in)
	if err != nil {
		return Browsed{}, err
	}
	sortForPeople(paths)
	page := max(0, min(in.Page, (len(paths)-1)/PageSize))
	out := Browsed{Total: len(paths), Page: page, First: page * PageSize}
	for _, path := range paths[out.First:min(out.First+PageSize, len(paths))] {
		r, err := v.Inspect(path)
		if errors.Is(err, keystead.ErrNotFound) { // It has just moved, and an event will say so.
			continue
		} else if err != nil {
			return Browsed{}, err
		}
		r.Fields, r.Attachments, r.Version = nil, nil, ""
		out.Rows = append(out.Rows, r)
	}
	return out, nil
})

// sortForPeople puts paths in the order of the alphabet, whatever their case and accents.
func sortForPeople(paths []string) {
	type keyed struct{ key, path string }
	all := make([]keyed, len(paths))
	for i, path := range paths {
		all[i] = keyed{names.Fold(path), path}
	}
	slices.SortFunc(all, func(a, b keyed) int { return cmp.Or(strings.Compare(a.key, b.key), strings.Compare(a.path, b.path)) })
	for i := range all {
		paths[i] = all[i].path
	}
}

func matching(v *vault, in Browsing) (paths []string, err error) {
	words := strings.Fields(names.Fold(in.Words))
	var all []keystead.Record
	switch {
	case in.Shelf == "" && len(words) == 0:
		return v.Paths(false)
	case in.Shelf == "":
		return v.SearchPaths(in.Words)
	case in.Shelf == "trash":
		all, err = v.List(true)
	default:
		all, err = v.Search(in.Words)
	}
	for _, r := range all {
		if in.Shelf == "archive" && r.Archived || r.Trashed && holdsAll(names.Fold(r.Path+" "+r.Login+" "+r.Site), words) {
			paths = append(paths, r.Path)
		}
	}
	return paths, err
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
