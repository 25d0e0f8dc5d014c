package importer

import (
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// unsafeInFolder matches what Bitwarden turns into one "_" to name a folder after an item.
var unsafeInFolder = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`[/\\><:"|?*_]+`) })

// bitwardenFolder is the folder of a ZIP export that holds an item's attachments.
type bitwardenFolder struct {
	name string
	// unsure says that the folder may be another item's.
	unsure bool
}

// bitwardenFolders finds the folder of each item. Early exports name it by ID or by the exact
// title. Later ones tidy the title, and number the repeats among the items that have attachments:
// "Mail", "Mail_1". Which items those are is not recorded, so a repeat is sure only if all have some.
func bitwardenFolders(items []object, files *archive) []bitwardenFolder {
	exists := map[string]bool{}
	for _, m := range files.under("attachments/") {
		dir, _ := path.Split(strings.TrimPrefix(m.name, files.rootDir+"attachments/"))
		exists[strings.TrimSuffix(dir, "/")] = true
	}
	found, byTitle := make([]bitwardenFolder, len(items)), map[string][]int{}
	for i, o := range items {
		if id := o.peek("id"); id != "" && exists[id] {
			found[i].name = id
		} else {
			byTitle[o.peek("name")] = append(byTitle[o.peek("name")], i)
		}
	}
	trashed := func(i int) bool { return items[i].peek("deletedDate") != "" }
	folders, claims := map[string][]string{}, map[string]int{}
	for title, owners := range byTitle {
		if live := slices.DeleteFunc(slices.Clone(owners), trashed); len(live) > 0 {
			byTitle[title] = live // the trash's attachments are not exported
		}
		folders[title] = titledFolders(title, len(byTitle[title]), exists)
		for _, name := range folders[title] {
			claims[name]++
		}
	}
	for title, owners := range byTitle {
		names := folders[title]
		contested := slices.ContainsFunc(names, func(name string) bool { return claims[name] > 1 })
		for n, i := range owners {
			if len(names) == len(owners) && !contested {
				found[i] = bitwardenFolder{name: names[n]}
			} else if len(names) > 0 {
				found[i] = bitwardenFolder{name: names[0], unsure: true}
			}
		}
	}
	return found
}

// titledFolders returns the folders that so many items of one title may have.
func titledFolders(title string, items int, exists map[string]bool) (names []string) {
	base := unsafeInFolder().ReplaceAllString(title, "_")
	if !exists[base] {
		base = title
	}
	for name := base; len(names) < items && exists[name]; name = base + "_" + strconv.Itoa(len(names)) {
		names = append(names, name)
	}
	return names
}

// bitwardenAttach attaches what the folder holds, and returns how many files that is.
func (it *item) bitwardenAttach(folder bitwardenFolder, files *archive) (count int) {
	if folder.unsure {
		it.doubt("the export does not tell whether the attachments under %q are its own or another item's; they are in %q",
			folder.name, unclaimedTitle)
		return 0
	}
	if folder.name == "" {
		return 0
	}
	for _, m := range files.under("attachments/" + folder.name + "/") {
		if !m.claimed {
			it.attachMember(m, path.Base(m.name))
			count++
		}
	}
	return count
}
