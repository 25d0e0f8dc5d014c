package importer

import (
	"encoding/json"
	"strings"
)

var nordPassCategories = categories{"password": "", "note": "", "credit_card": "card"}

func (r *reader) nordPassRow(it *item, row *row) {
	if r.skipFolder(row) {
		return
	}
	r.plainRow(it, row)
	it.category = nordPassCategories.name(row.take("type"))
	// These two cells hold JSON. One that is not as expected stays in the row, and so becomes a field.
	var addresses []string
	if json.Unmarshal([]byte(row.peek("additionalurls")), &addresses) == nil {
		row.take("additionalurls")
		for _, address := range addresses {
			it.address(address, "")
		}
	}
	var fields []struct{ Label, Type, Value string }
	text := row.peek("customfields")
	d := json.NewDecoder(strings.NewReader(text))
	d.DisallowUnknownFields()
	if json.Valid([]byte(text)) && d.Decode(&fields) == nil {
		row.take("customfields")
		it.closeIfLogin()
		for _, f := range fields {
			it.custom(it.typed(f.Label, f.Type == "text", f.Type == "hidden"), f.Value)
		}
	}
}

// skipFolder skips a row that only declares a folder. As a record it would take the path of a login of that name.
// Older exports have no column for the type, and there such a row is known by the records in its folder.
func (r *reader) skipFolder(row *row) bool {
	name, kind := row.peek("name")+row.peek("title"), row.peek("type")
	declared := strings.EqualFold(kind, "folder") && name != "" && filled(row.cells) == 2
	if !declared && (name == "" || filled(row.cells) != 1) {
		return false
	}
	if row.folders == nil {
		row.folders = map[string]bool{}
		for other := range row.all() {
			row.folders[other.peek("folder")] = true
		}
	}
	row.skip = declared || row.folders[name]
	r.leave("empty folders", declared && !row.folders[name])
	return row.skip
}
