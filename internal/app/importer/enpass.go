package importer

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"

	"keystead.example/keystead/internal/vault/site"
)

var enpassCategories = categories{"login": "", "password": "", "note": "", "creditcard": "card", "license": "licence"}

func isEnpass(doc object) bool {
	items := doc.children("items")
	return len(items) > 0 && mostly(items, func(o object) bool { return o.has("template_type", "category", "title") })
}

func (r *reader) enpass(doc object) error {
	items, err := doc.list("items")
	if err != nil {
		return err
	}
	folders := folderTree{}
	for _, f := range doc.children("folders") {
		folders.add(f.text("uuid"), f.text("title"), f.text("parent_uuid"))
	}
	for _, o := range items {
		if err := r.finish(r.enpassItem(o, folders)); err != nil {
			return err
		}
	}
	r.leave("icons", doc.drop("custom_icons"))
	r.unread(doc, "items", "folders")
	return nil
}

func (r *reader) enpassItem(o object, folders folderTree) *item {
	it := newItem()
	it.title, it.category = o.text("title"), enpassCategories.name(o.text("category"))
	it.favorite, it.Trashed, it.Archived = o.drop("favorite"), o.drop("trashed"), o.drop("archived")
	it.Created = it.time("created", o.text("createdAt"))
	it.Modified = it.time("modified", o.text("updated_at"))
	it.add("notes", o.text("note"))

	// Enpass shows its folders as tags, and an item may have several.
	var tags []string
	for i, id := range o.texts("folders") {
		if path := folders.path(it, id); i == 0 {
			it.folder = path
		} else if path != nil && it.afford(0) {
			tag := strings.Join(path, "/")
			tags, it.work = append(tags, tag), it.work+len(tag)
		}
	}
	if it.afford(0) {
		it.add("tags", strings.Join(tags, ","))
	}
	r.enpassFields(it, o.children("fields"))
	for _, file := range o.children("attachments") {
		name := file.text("name")
		if data, err := base64.StdEncoding.DecodeString(file.text("data")); err != nil {
			it.doubt("the attachment %q is damaged, and is left behind", name)
		} else {
			it.attach(name, data)
		}
		file.drop("kind", "uuid", "order", "size", "updated_at")
	}
	r.leave(derivedValues, o.drop("subtitle"))
	r.leave("icons", o.drop("icon"))
	if o.text("auto_submit") == "0" && it.hasAddress() {
		it.ruleWord(site.NoSubmit)
	}
	it.Source.ID = o.text("uuid")
	o.drop("template_type")
	it.rest("", o)
	return it
}

// enpassField is a field that has been taken out of the JSON.
type enpassField struct {
	kind, label, value string
	changed            string // when it got its value
	order              int
	hidden             bool
	history            []object
	stored             string // its name in the record, once it has one
}

func (r *reader) enpassFields(it *item, objects []object) {
	var fields []*enpassField
	for _, o := range objects {
		f := &enpassField{kind: o.text("type"), label: o.text("label"), value: o.text("value"), history: o.children("history")}
		f.order, _ = strconv.Atoi(o.text("order"))
		if o.drop("deleted") { // Enpass keeps it for syncing, and does not show it
			r.leave("deleted fields", f.value != "")
			clear(o)
			continue
		}
		f.hidden = o.drop("sensitive")
		f.changed = o.text("value_updated_at")
		o.drop("uid", "updated_at")
		fields = append(fields, f)
	}
	slices.SortStableFunc(fields, func(a, b *enpassField) int { return a.order - b.order })
	it.enpassLogin(fields)
	heading, under := "", []string(nil)
	for _, f := range fields {
		if f.kind == "section" && f.value == "" {
			it.section(heading, under)
			heading, under = f.label, nil
			continue
		}
		if strings.Contains(fold(f.kind), "passkey") {
			f.label = "passkey"
		}
		if f.stored == "" && (f.value != "" || f.history != nil) {
			f.stored = it.custom(it.typed(cmp.Or(f.label, f.kind), f.kind == "text" && !f.hidden, f.hidden), f.value)
		}
		if f.stored != "" {
			under = append(under, f.stored)
		}
		it.enpassHistory(f)
	}
	it.section(heading, under)
}

// enpassLogin stores the fields that have names of ours. Their labels are in the owner's
// language, so they are told by type. The first of a type is the template's own, whose
// label says nothing more unless the item is not a login.
func (it *item) enpassLogin(fields []*enpassField) {
	seen := map[string]bool{}
	for _, f := range fields {
		repeats := f.kind == "url" || f.kind == "totp"
		_, taken := it.Fields[f.kind]
		first := !seen[f.kind]
		seen[f.kind] = true
		if f.value == "" || !slices.Contains([]string{"username", "email", "password", "url", "totp"}, f.kind) || taken && !repeats {
			continue
		}
		if f.kind == "url" {
			f.stored = it.address(f.value, "")
		} else {
			f.stored = it.custom(f.kind, f.value)
		}
		if (!first || it.category != "") && fold(f.label) != f.kind {
			it.add(f.stored+" label", f.label)
		}
	}
	if it.Fields["username"] == "" && it.Fields["password"] != "" {
		it.add("username", it.Fields["email"])
	}
}

func (it *item) enpassHistory(f *enpassField) {
	if f.stored == "password" {
		it.passwordSet = it.time("password changed", f.changed)
	}
	for _, old := range f.history {
		when, value := it.time("last used", old.text("updated_at")), old.text("value")
		if old.flag("encrypted") {
			it.doubt("an earlier value of %q is encrypted in the export, and is left behind", f.stored)
		} else if value != "" {
			it.oldValues = append(it.oldValues, oldValue{f.stored, when, value})
		}
	}
}

// enpassRow reads the CSV of Enpass 5: a title, pairs of label and value, and a note.
func (r *reader) enpassRow(it *item, row *row) {
	it.title = row.take("title")
	pairs := row.cells[1:]
	row.cells = nil
	if n := len(pairs); n > 0 && n%2 == 0 && pairs[n-1] == "" { // a separator ends the line
		pairs = pairs[:n-1]
	}
	if len(pairs)%2 == 1 {
		it.add("notes", pairs[len(pairs)-1])
	} else {
		it.doubt("its labels and values do not pair up, so some may be in the wrong field")
	}
	for ; len(pairs) >= 2; pairs = pairs[2:] {
		label, value := pairs[0], pairs[1]
		if name := commonNames[fold(label)]; name != "" {
			it.common(name, value)
		} else if label+value != "" { // in a row that a spreadsheet padded, the label may be the note
			it.custom(label, value)
		}
	}
}
