package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
)

const protonTrashed = "2"

var protonCategories = categories{"login": "", "note": "", "creditCard": "card", "sshKey": "ssh key"}

func (r *reader) proton(doc object, files *archive) error {
	vaults := doc.child("vaults")
	if vaults == nil {
		return ErrUnknownFormat
	}
	for _, id := range slices.Sorted(maps.Keys(vaults)) {
		vault := vaults.child(id)
		if vault == nil {
			return errors.New("a vault of the export is not an object")
		}
		items, err := vault.list("items")
		if err != nil {
			return err
		}
		folder := []string{vault.text("name")}
		r.leave("vault descriptions", vault.drop("description"))
		for _, o := range items {
			it := r.protonItem(o, files)
			it.folder = folder
			if err := r.finish(it); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reader) protonItem(o object, files *archive) *item {
	it := newItem()
	data := o.child("data")
	metadata, content := data.child("metadata"), data.child("content")
	kind := data.text("type")
	it.title, it.category, it.favorite = metadata.text("name"), protonCategories.name(kind), o.flag("pinned")
	it.Created = it.time("created", o.text("createTime"))
	it.Modified = it.time("modified", o.text("modifyTime"))
	it.Trashed = o.text("state") == protonTrashed

	it.protonUser(cmp.Or(content.text("itemUsername"), content.text("username")), content.text("itemEmail"))
	it.add("email", o.text("aliasEmail"))
	it.add("password", content.text("password"))
	it.add("totp", content.text("totpUri"))
	for _, address := range content.texts("urls") {
		it.add("url", address)
	}
	it.add("notes", metadata.text("note"))
	it.passkeys(content, "passkeys")
	it.protonContent(content)
	it.protonFields(data.children("extraFields"))
	for _, name := range o.texts("files") {
		it.attachFirst(files.named("files/"+strings.NewReplacer("/", "_", `\`, "_").Replace(name)), name)
	}

	r.leave("autofill settings", data.drop("platformSpecific"))
	metadata.drop("itemUuid")
	o.drop("itemId", "shareId", "contentFormatVersion", "shareCount")
	it.rest("", o)
	return it
}

// protonUser keeps both, and signs in with the address where there is no user name.
func (it *item) protonUser(username, email string) {
	it.add("username", cmp.Or(username, email))
	it.add("email", email)
}

// protonContent reads what is particular to a card, an identity or a custom item.
func (it *item) protonContent(content object) {
	if content["cardType"] == json.Number("0") { // unspecified
		content.drop("cardType")
	}
	for _, key := range slices.Sorted(maps.Keys(content)) {
		it.add(key, content.text(key))
	}
	for _, key := range slices.Sorted(maps.Keys(content)) {
		for _, child := range content.children(key) {
			it.section(child.text("sectionName"), it.protonFields(child.children("sectionFields")))
			it.protonFields([]object{child})
		}
	}
	it.rest("", content)
	clear(content)
}

// protonFields reads custom fields, and returns the names they were given.
func (it *item) protonFields(fields []object) (stored []string) {
	for _, field := range fields {
		if field["fieldName"] == nil {
			continue
		}
		name, data := field.text("fieldName"), field.child("data")
		if field.text("type") == "totp" && data["totpUri"] != nil {
			code := it.custom("totp", data.text("totpUri"))
			it.add(code+" label", name)
			stored = append(stored, code)
		} else {
			stored = append(stored, it.custom(name, cmp.Or(data.text("content"), data.text("timestamp"))))
		}
	}
	return stored
}

func (r *reader) protonRow(it *item, row *row) {
	kind := row.take("type")
	it.category = protonCategories.name(kind)
	it.folder = []string{row.take("vault")}
	it.Created = it.time("created", row.take("createtime"))
	it.Modified = it.time("modified", row.take("modifytime"))
	if kind == "login" {
		it.protonUser(row.take("username"), row.take("email"))
	}
	for address := range strings.SplitSeq(row.take("url"), ", ") {
		it.add("url", address)
	}
	// A card or an identity is written as JSON in the note.
	note := row.take("note")
	content, err := parseObject([]byte(note))
	if kind != "creditCard" && kind != "identity" || err != nil || !json.Valid([]byte(note)) {
		content = object{"note": note}
	}
	it.add("notes", content.text("note"))
	row.login(it)
	it.protonContent(content)
}
