package importer

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

var keeperCategories = categories{"login": "", "general": "", "encryptedNotes": "", "bankCard": "card"}

func isKeeper(doc object) bool {
	items := doc.children("records")
	return len(items) > 0 && mostly(items, func(o object) bool { return o.has("title", "$type") || o.has("title", "login_url") })
}

func (r *reader) keeper(doc object) error {
	items, err := doc.list("records")
	if err != nil {
		return err
	}
	for _, o := range items {
		if err := r.finish(r.keeperItem(o)); err != nil {
			return err
		}
	}
	r.leave("sharing settings", len(doc.children("shared_folders")) > 0)
	r.unread(doc, "records", "shared_folders")
	return nil
}

func (r *reader) keeperItem(o object) *item {
	it := newItem()
	it.title, it.category = o.text("title"), keeperCategories.name(o.text("$type"))
	it.Modified = it.time("modified", o.text("last_modified"))
	it.add("username", o.text("login"))
	it.add("password", o.text("password"))
	it.address(o.text("login_url"), "")
	it.add("notes", o.text("notes"))
	for i, f := range o.children("folders") {
		path := strings.Trim(f.text("shared_folder")+`\`+f.text("folder"), `\`)
		if i == 0 {
			it.folder = splitFolder(path, `\`)
		} else {
			it.add("also in folder", path)
		}
		r.leave("sharing settings", f.drop("can_edit", "can_share"))
	}
	fields := o.child("custom_fields")
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		name := it.keeperFieldName(key)
		if name == "url" && strings.HasPrefix(key, "$url") { // a further address
			for _, address := range append(fields.texts(key), fields.text(key)) {
				it.address(address, "")
			}
		}
		it.rest(name, fields[key])
		delete(fields, key)
	}
	it.Source.ID = o.text("uid")
	it.rest("", o)
	return it
}

// keeperFieldName reads a key that is a plain label, or "$type:label:number", where the last two parts may be missing.
func (it *item) keeperFieldName(key string) string {
	kind, label := "text", key
	if typed, ok := strings.CutPrefix(key, "$"); ok {
		kind, label, _ = strings.Cut(typed, ":")
		if i := strings.LastIndexByte(label, ':'); i >= 0 && strings.Trim(label[i+1:], "0123456789") == "" {
			label = label[:i]
		}
	}
	if kind == "oneTimeCode" || key == "TFC:Keeper" {
		return "totp"
	}
	return it.typed(cmp.Or(label, kind), kind == "text", kind == "secret" || kind == "password" || kind == "pinCode" || kind == "note")
}
