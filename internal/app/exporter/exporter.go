// Package exporter writes a vault in formats that other programs read.
package exporter

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"keystead.example/keystead"
)

// What the "format" and "version" keys of a JSON export hold.
const (
	JSONFormat  = "keystead"
	JSONVersion = 1
)

// Document is a JSON export.
type Document struct {
	Format  string           `json:"format"`
	Version int              `json:"version"`
	Entries []keystead.Entry `json:"entries"`
	Raw     []Raw            `json:"raw,omitempty"`
}

// Raw is the exact bytes of a value that is not UTF-8, which a JSON string cannot hold.
type Raw struct {
	Entry   int    `json:"entry"`   // an index into Entries
	Version int    `json:"version"` // an index into the entry's history; one past it is the present
	Field   string `json:"field"`
	Data    []byte `json:"data"`
}

func rawValues(entries []keystead.Entry) (raw []Raw) {
	for i, e := range entries {
		for v, past := range versions(e) {
			before := len(raw)
			for name, value := range past.Fields {
				if !utf8.ValidString(value) {
					raw = append(raw, Raw{i, v, name, []byte(value)})
				}
			}
			slices.SortFunc(raw[before:], func(a, b Raw) int { return strings.Compare(a.Field, b.Field) })
		}
	}
	return raw
}

// Restore puts the Raw values of a decoded document back into its entries.
func (d Document) Restore() error {
	for n, raw := range d.Raw {
		var fields map[string]string
		if raw.Entry >= 0 && raw.Entry < len(d.Entries) {
			if e := d.Entries[raw.Entry]; raw.Version == len(e.History) {
				fields = e.Fields
			} else if raw.Version >= 0 && raw.Version < len(e.History) {
				fields = e.History[raw.Version].Fields
			}
		}
		// Entries may have been edited or removed by hand since. Converting to runes
		// replaces bad bytes just as the encoder did.
		if text, ok := fields[raw.Field]; !ok || text != string([]rune(string(raw.Data))) {
			return fmt.Errorf(`value %d under "raw" matches no field of "entries"`, n+1)
		}
		fields[raw.Field] = string(raw.Data)
	}
	return nil
}

// versions returns an entry's history and then its present.
func versions(e keystead.Entry) []keystead.Past {
	return append(slices.Clip(e.History), keystead.Past{Time: e.Modified, Fields: e.Fields})
}
