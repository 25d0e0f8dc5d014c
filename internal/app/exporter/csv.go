package exporter

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"keystead.example/keystead"
)

// The columns are those of Apple's Passwords, which other managers import too.
var (
	csvColumns = []string{"Title", "URL", "Username", "Password", "Notes", "OTPAuth"}
	csvFields  = []string{"url", "username", "password", "notes", "totp"}
)

// guardColumn names the cells of its row that were guarded.
const guardColumn = "KeysteadGuarded"

// rulesColumn has, as JSON, a record's further addresses and its rules for filling. It also tells the importer that the file is Keystead's
// own, so a file with no guardColumn always has it.
const rulesColumn = "KeysteadRules"

// CSV writes one row for each record outside the trash.
type CSV struct {
	// Guard puts an apostrophe before a cell that a spreadsheet would run.
	Guard bool
}

func (c CSV) Write(w io.Writer, entries []keystead.Entry) error {
	rows := [][]string{csvColumns}
	withRules := !c.Guard || slices.ContainsFunc(entries, func(e keystead.Entry) bool { return !e.Trashed && csvRules(e.Fields) != nil })
	if c.Guard {
		rows[0] = append(slices.Clip(rows[0]), guardColumn)
	}
	if withRules {
		rows[0] = append(slices.Clip(rows[0]), rulesColumn)
	}
	for _, e := range entries {
		if e.Trashed {
			continue
		}
		cells := csvCells(e)
		if c.Guard {
			var guarded []string
			for i, cell := range cells {
				if isFormula(cell) {
					cells[i], guarded = "'"+cell, append(guarded, csvColumns[i])
				}
			}
			cells = append(cells, strings.Join(guarded, " "))
		}
		if rules := csvRules(e.Fields); rules != nil {
			text, _ := json.Marshal(rules) // Strings cannot fail.
			cells = append(cells, string(text))
		} else if withRules {
			cells = append(cells, "")
		}
		rows = append(rows, cells)
	}
	return csv.NewWriter(w).WriteAll(rows)
}

func csvCells(e keystead.Entry) []string {
	var notes []string
	if text := e.Fields["notes"]; text != "" {
		notes = append(notes, text)
	}
	for _, name := range otherFields(e) {
		notes = append(notes, name+": "+e.Fields[name])
	}
	cells := []string{e.Path, e.Fields["url"], e.Fields["username"], e.Fields["password"], strings.Join(notes, "\n"), csvOneTimeCode(e.Fields["totp"])}
	for i, cell := range cells {
		cells[i] = asText(cell)
	}
	return cells
}

// csvOneTimeCode returns the cell for a totp field that gives codes. An address stays as it is, and a bare key is put in one.
func csvOneTimeCode(field string) string {
	address := KDBXOneTimeCode(field)
	if address != "" && strings.Contains(strings.ToLower(field), "otpauth://") {
		return field
	}
	return address
}

// asText replaces bytes that are no text. One of those would have the whole file refused, or read in another encoding.
func asText(value string) string {
	return strings.ReplaceAll(strings.ToValidUTF8(value, "\ufffd"), "\x00", "\ufffd")
}

// otherFields names those that no column takes.
func otherFields(e keystead.Entry) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(e.Fields)), func(name string) bool {
		return e.Fields[name] == "" || slices.Contains(csvFields, name) && (name != "totp" || KDBXOneTimeCode(e.Fields[name]) != "")
	})
}

// HasFormula reports whether a spreadsheet would run a cell of the entry's row.
func HasFormula(e keystead.Entry) bool {
	return !e.Trashed && slices.ContainsFunc(csvCells(e), isFormula)
}

// isFormula looks past blanks, which some spreadsheets trim, and knows the wide signs of East Asian ones.
func isFormula(cell string) bool {
	first, _ := utf8.DecodeRuneInString(strings.TrimLeftFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsGraphic(r) }))
	return strings.ContainsRune("=+-@＝＋－＠", first)
}

// Losses says what the file will lack, alter or expose.
func (c CSV) Losses(entries []keystead.Entry) []string {
	losses := []string{"a CSV export is not encrypted: whoever can read it has every password"}
	note := func(text string, applies func(keystead.Entry) bool) {
		var paths []string
		for _, e := range entries {
			if applies(e) {
				paths = append(paths, e.Path)
			}
		}
		if len(paths) == 1 {
			losses = append(losses, fmt.Sprintf("%q: %s", paths[0], text))
		} else if len(paths) > 1 {
			losses = append(losses, fmt.Sprintf("%q and %d more: %s", paths[0], len(paths)-1, text))
		}
	}
	note("CSV leaves out the trash", func(e keystead.Entry) bool { return e.Trashed })
	entries = slices.DeleteFunc(slices.Clone(entries), func(e keystead.Entry) bool { return e.Trashed })
	note("CSV leaves out attachments", func(e keystead.Entry) bool { return len(e.Files) > 0 })
	note("CSV leaves out earlier values", func(e keystead.Entry) bool { return len(e.History) > 0 })
	note("CSV shows archived records among the others", func(e keystead.Entry) bool { return e.Archived })
	note("fields that have no column go into the notes", func(e keystead.Entry) bool { return len(otherFields(e)) > 0 })
	note("only Keystead reads its rules for filling from a CSV file, so another program may fill it in anywhere at its site",
		func(e keystead.Entry) bool { return hasRules(e.Fields) })
	note("CSV alters a value that is not UTF-8, or has a zero byte", func(e keystead.Entry) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(e.Fields)), func(value string) bool { return asText(value) != value })
	})
	if c.Guard {
		note("a value that begins with =, +, - or @ gets a ' before it, so that no spreadsheet runs it. "+
			"Another password manager would take that for part of the value: give it the format csv-exact", HasFormula)
	} else {
		note("another password manager takes the folder for part of the title",
			func(e keystead.Entry) bool { return strings.Contains(e.Path, "/") })
		note("a spreadsheet would run a value as a formula, so do not open this file in one", HasFormula)
	}
	return losses
}
