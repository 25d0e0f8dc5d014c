package importer

import (
	"slices"
	"strings"
)

func (r *reader) lastPassRow(it *item, row *row) {
	row.undoEntities(it)
	it.folder = splitFolder(row.take("grouping"), `\`)
	it.favorite = row.flag(it, "fav")
	address, extra := row.take("url"), row.take("extra")
	switch address {
	case "http://sn", "http://": // a note, and a login without an address
	case "http://group":
		if row.empty() && extra == "" {
			r.leave("empty folders", true)
			row.skip = true
		}
	default:
		it.address(address, "")
	}
	row.login(it)
	if address != "http://sn" || !strings.HasPrefix(extra, "NoteType:") {
		it.add("notes", extra)
		return
	}
	it.lastPassNote(extra)
}

// sshKeyNames are the fields of LastPass's note for an SSH key.
var sshKeyNames = []string{"NoteType", "Language", "Bit Strength", "Format", "Passphrase", "Private Key", "Public Key", "Hostname", "Date"}

// lastPassNote reads a typed note: lines of "name:value" with nothing escaped, and the free text last.
// Of LastPass's own types only the SSH key has values of several lines. In a custom type any value may.
func (it *item) lastPassNote(text string) {
	head, notes, _ := strings.Cut(text, "\nNotes:")
	it.add("notes", notes)
	fields := splitFields(strings.TrimSuffix(head, "\r"), ":", func(before, name string) bool {
		return !strings.HasPrefix(text, "NoteType:SSH Key") || !isKeyText(before) || slices.Contains(sshKeyNames, name)
	})
	it.category = strings.ToLower(fields[0].value)
	doubtful, seen := strings.HasPrefix(it.category, "custom"), map[string]bool{}
	for _, f := range fields[1:] {
		doubtful = doubtful || seen[f.name] || strings.Contains(f.value, "\n") && !isKeyText(f.name)
		switch seen[f.name] = true; {
		case f.name == "Language" && f == fields[1]: // that of the form
		case isDateName(f.name) && strings.Trim(f.value, ",") == "": // not set
		case f.name == "Username", f.name == "Password":
			it.add(strings.ToLower(f.name), f.value)
		default:
			it.add(f.name, f.value)
		}
	}
	if doubtful {
		it.keepWhole("fields", text)
	}
}

func isKeyText(name string) bool { return name == "Private Key" || name == "Public Key" }

func isDateName(name string) bool { return strings.Contains(name, "Date") || name == "Birthday" }

// keepWhole keeps the text that some values were split from by a guess.
func (it *item) keepWhole(what, text string) {
	it.doubt("its %s can be split in more than one way, so their text is also kept whole in %q", what, it.custom(what, text))
}

type field struct{ name, value string }

// splitFields splits lines of name, separator and value. A line without the separator
// continues the value before it, as does each line of a PEM block, and one whose name cannot follow that field's.
func splitFields(text, separator string, follows func(before, name string) bool) []field {
	var out []field
	start, end, inPEM := 0, 0, false
	for line := range strings.Lines(text) {
		name, _, found := strings.Cut(line, separator)
		if found && !inPEM && (out == nil || follows(out[len(out)-1].name, name)) {
			out, start = append(out, field{name: name}), end+len(name)+len(separator)
		} else if out == nil {
			out = append(out, field{})
		}
		end += len(line)
		value := text[start:end]
		if end < len(text) {
			value = strings.TrimSuffix(strings.TrimSuffix(value, "\n"), "\r")
		}
		out[len(out)-1].value = value
		inPEM = (inPEM || strings.Contains(line, "-----BEGIN ")) && !strings.Contains(line, "-----END ")
	}
	return out
}
