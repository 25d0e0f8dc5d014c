package importer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// This file finds the header of a CSV file. To take a record for the header would lose
// that record, and make its password the name of a field, so a doubtful row is refused.

const (
	// headerRows is how far down the header is looked for.
	headerRows = 20
	// titleCells is how many values a row may have and still pass for a title, such as a name and a date.
	titleCells = 2
)

var errNoHeader = fmt.Errorf("%w: no header row names a column \"password\" and one of \"title\", \"url\" and \"username\"; "+
	"add such a row or rename the columns, or import the JSON that Enpass and Keeper also export", ErrUnknownFormat)

// findTable tries each separator that spreadsheets write until a row is a known header.
func findTable(text string) (*table, error) {
	if strings.HasPrefix(text, `"Account","Login Name"`) {
		return nil, errors.New("KeePass's own CSV leaves out groups and custom fields; import the KDBX file itself")
	}
	refusal := errNoHeader
	for _, comma := range []byte(",;\t|") {
		t := &table{scanner: scanner{text: text, comma: comma, line: 1}}
		t.bareAmpersand = sync.OnceValue(func() bool { return hasBareAmpersand(text) })
		belowRecords := false
		for n := 0; n < headerRows && t.more(); n++ {
			cells, line, err := t.next()
			if err != nil {
				break
			}
			t.setHeader(cells)
			// Below records, two common words are too weak a sign: they may be a user's name and password.
			i := slices.IndexFunc(layouts, func(l layout) bool { return (l.product != "" || !belowRecords) && t.fits(l) })
			if i >= 0 && t.mayBeRecord(layouts[i]) {
				refusal = fmt.Errorf("%w: line %d looks like a record and not like a header; import the JSON if this is from Enpass or Keeper, "+
					"or else start the file with a row that names the columns, the first three \"title\", \"username\" and \"password\"", ErrUnknownFormat, line)
				break
			} else if i >= 0 {
				t.layout = layouts[i]
				t.spaced = !slices.ContainsFunc(cells[1:], func(c string) bool { return !strings.HasPrefix(c, " ") })
				t.start = t.scanner
				return t, nil
			}
			if !blank(cells) && !strings.HasPrefix(cells[0], "sep=") {
				t.above = append(t.above, line)
				belowRecords = belowRecords || filled(cells) > titleCells
			}
		}
	}
	return nil, refusal
}

func filled(cells []string) (n int) {
	for _, cell := range cells {
		if strings.TrimSpace(cell) != "" {
			n++
		}
	}
	return n
}

func (t *table) fits(l layout) bool {
	for need := range strings.SplitSeq(l.needs, ",") {
		means := func(key string) bool { return l.product == "" && commonNames[key] == need }
		if _, ok := t.column[need]; !ok && !slices.ContainsFunc(t.keys, means) {
			return false
		}
	}
	if l.only != "" {
		for name := range t.column {
			if name != "" && !slices.Contains(strings.Split(l.needs+","+l.only, ","), name) {
				return false
			}
		}
	}
	return l.confirm == nil || l.confirm(t)
}

// otherColumns are usual names of columns beside commonNames, as fold spells them.
var otherColumns = []string{"title", "name", "label", "note", "notes", "comment", "comments", "description", "folder", "group", "category", "tags", "type", "email"}

// mayBeRecord reports whether a row that has a layout's words could be the first record of a file with no header.
func (t *table) mayBeRecord(l layout) bool {
	if l.product != "" {
		// A product's own column in the first place is no record's title.
		return !slices.Contains(strings.Split(l.needs, ","), t.keys[0]) && t.isPairs(l)
	}
	if t.isPairs(l) && !t.hasPasswordsBelow() || slices.ContainsFunc(t.header, func(cell string) bool { return strings.Contains(cell, "://") }) {
		return true
	}
	rows := 0
	for row := range t.rows() {
		rows++
		labels := 0
		for i := 1; i < min(len(row.cells), len(t.header)); i += 2 {
			if row.cells[i] != "" && row.cells[i] == t.header[i] {
				labels++
			}
		}
		if labels > 1 { // one could be the password "password"
			return true
		}
	}
	return rows == 0
}

func isColumnName(key string) bool {
	return commonNames[key] != "" || slices.Contains(otherColumns, key)
}

// hasPasswordsBelow tells a header from a record of the same shape. Below the word "password" a table
// has several values, in rows of the header's width, where Enpass has labels, in rows of any width.
func (t *table) hasPasswordsBelow() bool {
	values := map[string]bool{}
	for row := range t.rows() {
		value := row.peek("password")
		if len(row.cells) != len(t.header) || isColumnName(fold(value)) {
			return false
		}
		if value != "" && len(values) < 2 {
			values[value] = true
		}
	}
	return len(values) == 2
}

// isPairs reports whether the row has the shape that Enpass gives its records: a title, which can
// be any word, and then pairs of label and value, so that only every second cell is a column's name.
func (t *table) isPairs(l layout) bool {
	needs := strings.Split(l.needs, ",")
	isName := func(key string) bool { return isColumnName(key) || slices.Contains(needs, key) }
	labels := 0
	for i := 1; i+1 < len(t.keys); i += 2 {
		label, value := t.keys[i], t.keys[i+1]
		lazy := commonNames[value] != "" && commonNames[value] == commonNames[label] // the user "user", or the password "password"
		if isName(value) && !lazy {
			return false
		}
		if isName(label) {
			labels++
		}
	}
	return labels > 1
}
