// Package exporter writes a vault in formats that other programs read.
package exporter

import (
	"encoding/json"
	"fmt"
	"io"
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
}

// JSON writes entries unencrypted, and loses nothing of them.
func JSON(w io.Writer, entries []keystead.Entry) error {
	if err := checkText(entries); err != nil {
		return err
	}
	e := json.NewEncoder(w)
	e.SetEscapeHTML(false)
	e.SetIndent("", "  ")
	return e.Encode(Document{JSONFormat, JSONVersion, append([]keystead.Entry{}, entries...)})
}

// checkText refuses a value that is not text, which either format would alter.
func checkText(entries []keystead.Entry) error {
	for _, e := range entries {
		for _, version := range append([]keystead.Past{{Fields: e.Fields}}, e.History...) {
			for name, value := range version.Fields {
				if !utf8.ValidString(value) {
					return fmt.Errorf("%q of %q is not UTF-8 text, and cannot be exported exactly", name, e.Path)
				}
			}
		}
	}
	return nil
}
