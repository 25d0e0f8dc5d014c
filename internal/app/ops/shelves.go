package ops

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/app/kinds"
	"keystead.example/keystead/internal/names"
)

// A vault may have a folder for each site, or very deep ones. Those that are left out here are still searched.
const (
	maxFolders     = 500
	maxFolderDepth = 8
)

type (
	// Shelved counts the records on each shelf of Browse, and in the folders of those in use.
	Shelved struct {
		Counts map[string]int `json:"counts"`
		// Folders has each one before those in it. If there are too many, the smallest are left out.
		Folders []Folder `json:"folders"`
	}
	// Folder has its slash. Count includes the folders in it.
	Folder struct {
		Path  string `json:"path"`
		Count int    `json:"count"`
	}
)

// Shelves says where Browse would find something. Its result holds no secret.
var Shelves = query("shelves", NeedsKeys, func(v *vault) (Shelved, error) {
	all, err := v.Labels("")
	counts, folders := map[string]int{}, map[string]int{}
	for _, l := range all {
		switch {
		case l.Trashed:
			counts[shelfTrash]++
			continue
		case l.Archived:
			counts[shelfArchive]++
			continue
		case l.Favorite:
			counts[shelfFavorites]++
		}
		counts[""]++
		counts[string(kinds.Of(l.Category, l.SignsIn))]++
		for folder, end, depth := folderOf(l.Path), 0, 0; end < len(folder) && depth < maxFolderDepth; depth++ {
			end += strings.IndexByte(folder[end:], '/') + 1
			folders[folder[:end]]++
		}
	}
	return Shelved{counts, largest(folders)}, err
})

// largest never gives a folder without the one that it is in, which has no fewer records and sorts before it.
func largest(counts map[string]int) (out []Folder) {
	paths := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], strings.Compare(a, b)) })
	keys := map[string][]string{}
	for _, path := range paths[:min(len(paths), maxFolders)] {
		out = append(out, Folder{path, counts[path]})
		for part := range strings.SplitSeq(strings.TrimSuffix(path, "/"), "/") {
			keys[path] = append(keys[path], names.Fold(part), part)
		}
	}
	slices.SortFunc(out, func(a, b Folder) int { return slices.Compare(keys[a.Path], keys[b.Path]) })
	return out
}
