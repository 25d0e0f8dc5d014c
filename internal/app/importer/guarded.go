package importer

import (
	"strings"

	"keystead.example/keystead/internal/vault/records"
)

// guardedRow reads Keystead's own CSV, whose last column names the cells that were given an apostrophe.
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
	row.login(it)
}
