package exporter

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/kdbx"
	"keystead.example/keystead/internal/app/totp"
	"keystead.example/keystead/internal/vault/site"
)

// KDBXLosses says what KDBX would not carry exactly, in lines that are safe to print.
func KDBXLosses(entries []keystead.Entry) []string {
	var losses []string
	archived, fine := 0, false
	for _, e := range entries {
		if e.Archived {
			archived++
		}
		fine = fine || e.Created.Nanosecond() != 0
		names, binary, cut, marked := []string{e.Path}, false, false, false
		for _, past := range versions(e) {
			for name, value := range past.Fields {
				names, binary = append(names, name), binary || !utf8.ValidString(value)
				cut, marked = cut || strings.Contains(value, "\x00"), marked || strings.HasPrefix(value, "\ufeff")
			}
			fine = fine || past.Time.Nanosecond() != 0
		}
		if binary {
			losses = append(losses, fmt.Sprintf("%q: a value is not UTF-8 text, so KeePass will alter it", e.Path))
		}
		if cut {
			losses = append(losses, fmt.Sprintf("%q: a value holds a zero byte, and KeePassXC drops all that follows it", e.Path))
		}
		if marked {
			losses = append(losses, fmt.Sprintf("%q: a value begins with a byte order mark (U+FEFF), which KeePassXC drops", e.Path))
		}
		if !e.Trashed && hiddenInKDBX(e.Fields) {
			losses = append(losses, fmt.Sprintf("%q: KeePassXC has no such rule for matching, so the entry is hidden from its browser extension", e.Path))
		}
		losses = append(losses, misreadings(e)...)
		for _, f := range e.Files {
			names = append(names, f.Name)
		}
		if slices.ContainsFunc(names, notXML) {
			losses = append(losses, fmt.Sprintf("%q: a name holds a character that KDBX cannot store, which is replaced", e.Path))
		}
	}
	if archived > 0 {
		losses = append(losses, fmt.Sprintf("KeePass has no archive, so it shows archived records (%d) among the others", archived))
	}
	if fine {
		losses = append(losses, "times are cut to whole seconds")
	}
	return losses
}

// misreadings names the values that are stored exactly, but that KeePass shows as something else.
func misreadings(e keystead.Entry) (lines []string) {
	// The programs have no way in common to escape a placeholder.
	const replaced = "%q: KeePass takes the part of %s in braces for a placeholder, and shows and copies something else"
	if kdbx.HasPlaceholder(path.Base(e.Path)) {
		lines = append(lines, fmt.Sprintf(replaced, e.Path, "its title"))
	}
	for _, name := range slices.Sorted(maps.Keys(e.Fields)) {
		if isUnread := site.IsPattern(name) || site.IsField(name) && name != "url" && kdbxAddressKey(name) == ""; isUnread && e.Fields[name] != "" && !e.Trashed {
			lines = append(lines, fmt.Sprintf("%q: KeePass takes %q for no address, and does not fill the login in there", e.Path, name))
		}
		if KDBXAlters(name, e.Fields[name]) {
			lines = append(lines, fmt.Sprintf(replaced, e.Path, fmt.Sprintf("%q", name)))
		}
	}
	key, err := totp.Parse(e.Fields["totp"])
	if err == nil && key.Period() > keePassXCPeriod {
		lines = append(lines, fmt.Sprintf("%q: KeePassXC 2.7.4 and earlier get one-time codes wrong that last over a minute", e.Path))
	}
	if err == nil && key.Digits() > keePassXCDigits {
		lines = append(lines, fmt.Sprintf("%q: KeePassXC can get one-time codes of %d digits wrong", e.Path, key.Digits()))
	}
	return lines
}

// KDBXAlters reports whether KeePass shows a field's value as something else. The fields
// in which the importer keeps KeePass's own templates are meant to hold placeholders.
func KDBXAlters(name, value string) bool {
	template := strings.HasSuffix(name, KDBXWritten) || strings.HasPrefix(name, "auto-type") || name == "url override"
	return !template && kdbx.HasPlaceholder(value)
}
