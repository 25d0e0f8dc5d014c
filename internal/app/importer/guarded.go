package importer

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records"
)

// guardedRow reads Keystead's own CSV, in which one column names the cells that were given an apostrophe, and one has the rules.
func (r *reader) guardedRow(it *item, row *row) {
	for name := range strings.FieldsSeq(row.take("keysteadguarded")) {
		if i, ok := row.column[fold(name)]; ok && i < len(row.cells) {
			row.cells[i] = strings.TrimPrefix(row.cells[i], "'")
		}
	}
	path := row.take("title")
	if len(path) <= records.MaxPath && !strings.ContainsFunc(path, unprintable) { // or else it has been edited
		it.Path = path
	}
	slash := strings.LastIndexByte(path, '/')
	it.folder, it.title = splitFolder(path[:max(slash, 0)], "/"), path[slash+1:]
	it.rule("url", row.take("url"))
	row.login(it)
	var rules map[string]string
	if text := row.take("keysteadrules"); text != "" && json.Unmarshal([]byte(text), &rules) != nil {
		it.add("rules as exported", text)
		it.neverBecause("its rules for filling cannot be read")
	}
	for _, name := range slices.Sorted(maps.Keys(rules)) {
		it.store(name, rules[name])
	}
}
