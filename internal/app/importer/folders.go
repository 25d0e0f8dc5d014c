package importer

import "slices"

// folderTree holds, by ID, the folders of a product in which each names its parent.
type folderTree map[string]struct{ name, parent string }

func (tree folderTree) add(id, name, parent string) {
	tree[id] = struct{ name, parent string }{name, parent}
}

// path returns the names from the top down to a folder. A circle of parents comes out too deep.
func (tree folderTree) path(it *item, id string) (names []string) {
	for id != "" && len(names) <= maxDepth {
		folder, found := tree[id]
		if !found {
			it.doubt("a folder that it belongs in is missing from the export")
			break
		}
		names, id = append(names, folder.name), folder.parent
	}
	slices.Reverse(names)
	return names
}
