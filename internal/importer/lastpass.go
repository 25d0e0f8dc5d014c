package importer

import "strings"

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
		it.add("url", address)
	}
	row.login(it)
	if address != "http://sn" || !strings.HasPrefix(extra, "NoteType:") {
		it.add("notes", extra)
		return
	}

	// A typed note is lines of "name:value", and the free text comes last.
	head, notes, _ := strings.Cut(extra, "\nNotes:")
	it.add("notes", notes)
	for _, f := range splitFields(strings.TrimSuffix(head, "\r"), ":") {
		switch {
		case f.name == "NoteType":
			it.category = strings.ToLower(f.value)
		case f.name == "Language", strings.Trim(f.value, ",") == "": // the form's language; an unset date
		case f.name == "Username", f.name == "Password":
			it.add(strings.ToLower(f.name), f.value)
		default:
			it.add(f.name, f.value)
		}
	}
}

type field struct{ name, value string }

// splitFields splits lines of name, separator and value. A line without the separator
// continues the value before it, as does each line of a PEM block.
func splitFields(text, separator string) []field {
	var out []field
	start, end, inPEM := 0, 0, false
	for line := range strings.Lines(text) {
		name, _, found := strings.Cut(line, separator)
		if found && !inPEM {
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
