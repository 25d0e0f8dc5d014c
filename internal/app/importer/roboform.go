package importer

import (
	"cmp"
	"regexp"
	"strings"
	"sync"
)

// roboFormField matches a form's field as RoboForm joins it: label, two IDs, type and value. Only the value can be told to hold a comma.
var roboFormField = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?s)^([^,]*),[^,]*,[^,]*,([a-z]{3}),(.*)$`) })

func (r *reader) roboFormRow(it *item, row *row) {
	row.undoApostrophes(it)
	it.folder = splitFolder(strings.TrimPrefix(row.take("folder"), "/"), "/")
	it.add("username", row.take("login"))
	it.add("password", row.take("pwd"))
	row.login(it)
	if match := row.take("matchurl"); match != it.Fields["url"] {
		if it.add("match url", match); match != "" && host(match) != host(it.Fields["url"]) {
			it.doubt("RoboForm matched it with another site, which is kept in %q; it is filled in only at %q", "match url", "url")
		}
	}
	// The form's fields begin in the last column, and go on in as many cells as they need.
	first, has := row.column["rffieldsv2"]
	for i := first; has && i < len(row.cells); i++ {
		parts := roboFormField().FindStringSubmatch(row.cells[i])
		if parts == nil {
			continue
		}
		row.cells[i] = ""
		label, kind, value := parts[1], parts[2], parts[3]
		standard := map[string]string{"User ID$": "username", "Password$": "password", "TOTP KEY$": "totp"}[label]
		if standard == "" || value != it.Fields[standard] {
			it.add(it.typed(cmp.Or(standard, label), kind == "txt" || standard != "", kind == "pwd"), value)
		}
	}
}

// undoApostrophes drops the apostrophe that RoboForm writes before a value which a spreadsheet would take for
// a formula, or which has one itself. Not every release does, so each such value gets a warning and keeps both forms.
func (row *row) undoApostrophes(it *item) {
	for i, cell := range row.cells {
		if len(cell) > 1 && cell[0] == '\'' && strings.ContainsAny(cell[1:2], "@'=+-") {
			name := strings.ToLower(row.name(i))
			row.cells[i] = cell[1:]
			it.doubt("%q began with the apostrophe that RoboForm adds, which is dropped; what the file had is in %q", name, it.custom(name+" as exported", cell))
		}
	}
}
