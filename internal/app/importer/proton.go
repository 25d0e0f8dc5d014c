package importer

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/site"
)

const protonTrashed = "2"

var (
	protonCategories = categories{"login": "", "note": "", "creditCard": "card", "sshKey": "ssh key"}
	// protonChoices spells the keys whose values are numbered. 0 is "unspecified".
	protonChoices = map[string]categories{
		"cardType": {"0": "", "1": "Other", "2": "Visa", "3": "Mastercard", "4": "American Express"},
		"security": {"0": "", "1": "WPA", "2": "WPA2", "3": "WPA3", "4": "WEP"},
	}
	// protonMatches gives our names for the autofill modes of an address. Those below are the others.
	protonMatches = map[string]string{"": "", "0": "", "1": site.MatchHost, "3": site.MatchPrefix, "6": site.MatchExact}
)

const protonNever, protonGlob, protonRegexp = "2", "4", "5"

func isProton(doc object) bool {
	vaults := doc.child("vaults")
	var items []object
	for id := range vaults {
		if !vaults.child(id).has("items") {
			return false
		}
		items = append(items, vaults.child(id).children("items")...)
	}
	return vaults != nil && mostly(items, func(o object) bool { return o.child("data").has("metadata") })
}

func (r *reader) proton(doc object, files *archive) error {
	vaults := doc.child("vaults")
	for _, id := range slices.Sorted(maps.Keys(vaults)) {
		vault := vaults.child(id)
		items, err := vault.list("items")
		if err != nil {
			return err
		}
		name, folders := vault.text("name"), folderTree{}
		for _, f := range vault.children("folders") {
			folders.add(f.text("folderId"), f.text("name"), f.text("parentFolderId"))
		}
		r.unread(vault, "items", "folders", "display")
		r.leave("vault descriptions", vault.drop("description"))
		for _, o := range items {
			folder := o.text("folderId")
			it := r.protonItem(o, files)
			it.folder = append([]string{name}, folders.path(it, folder)...)
			if err := r.finish(it); err != nil {
				return err
			}
		}
	}
	r.unread(doc, "vaults")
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

	username := content.text("itemUsername")
	if username == "" || username == content.peek("username") { // another one stays, to become a field
		username = content.text("username")
	}
	it.protonUser(username, content.text("itemEmail"))
	it.add("email", o.text("aliasEmail"))
	it.add("password", content.text("password"))
	it.add("totp", content.text("totpUri"))
	r.protonURLs(it, content.texts("urls"), content.children("autofillUrls"))
	it.add("notes", metadata.text("note"))
	it.passkeys(content, "passkeys")
	it.protonContent(content)
	it.closeIfLogin()
	it.protonFields(data.children("extraFields"))
	for _, name := range o.texts("files") {
		it.attachFirst(files.named("files/"+strings.NewReplacer("/", "_", `\`, "_").Replace(name)), name)
	}

	for _, app := range data.child("platformSpecific").child("android").children("allowedApps") {
		it.app(app.text("packageName"), len(app.texts("hashes")) > 0)
	}
	data.drop("platformSpecific")
	metadata.drop("itemUuid")
	it.Source.ID = o.text("itemId")
	o.drop("shareId", "contentFormatVersion", "shareCount")
	it.rest("", o)
	return it
}

// protonURLs reads a login's addresses. Rules are all of them, each with an autofill mode;
// plain repeats those of the default mode, and is all that an older export has.
func (r *reader) protonURLs(it *item, plain []string, rules []object) {
	ruled := map[string]bool{}
	for _, rule := range rules {
		ruled[rule.peek("url")] = true
	}
	for _, address := range plain {
		if !ruled[address] {
			it.address(address, "")
		}
	}
	for _, rule := range rules {
		switch address, mode := rule.text("url"), rule.text("mode"); {
		case address == "":
		case mode == protonNever:
			it.rule(site.FieldBlocked, address)
			it.doubt("Proton Pass withheld it from one page, and %q withholds it from those under that too", site.FieldBlocked)
		case mode == protonGlob:
			it.rule(site.FieldPattern, globPattern(address, protonWildcards))
		case mode == protonRegexp:
			it.rule(site.FieldPattern, "(?-i)"+address)
		default:
			if it.matchedBy(protonMatches, mode, address); protonMatches[mode] == site.MatchExact {
				it.doubt("an exact address is matched with its query too, which Proton Pass may have ignored")
			}
		}
	}
}

// protonWildcards spells a part of a pattern, in which "*" stops at a dot or a slash, and "**" does not.
func protonWildcards(part string, inHost bool) string {
	pieces := strings.Split(part, "**")
	for i, piece := range pieces {
		pieces[i] = site.Wildcards(piece, "[^./]*")
	}
	if inHost {
		return strings.Join(pieces, "[^/]*")
	}
	return strings.Join(pieces, ".*")
}

// protonUser keeps both, and signs in with the address where there is no user name.
func (it *item) protonUser(username, email string) {
	it.add("username", cmp.Or(username, email))
	it.add("email", email)
}

// protonContent reads what is particular to a card, an identity or a custom item.
func (it *item) protonContent(content object) {
	for key, choices := range protonChoices {
		if number, ok := content[key].(json.Number); ok {
			content[key] = choices.name(number.String())
		}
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
		if kind := field.text("type"); kind == "totp" && data["totpUri"] != nil {
			code := it.custom("totp", data.text("totpUri"))
			it.add(code+" label", name)
			stored = append(stored, code)
		} else {
			name = it.typed(name, kind == "text", kind == "hidden")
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
	rules := row.take("autofillurls")
	parsed, err := r.parseObject([]byte(`{"rules":` + cmp.Or(rules, "null") + "}"))
	if _, notRules := parsed.list("rules"); err != nil || notRules != nil {
		it.add("autofillUrls", rules)
	}
	r.protonURLs(it, strings.Split(row.take("url"), ", "), parsed.children("rules"))
	// A card or an identity is written as JSON in the note.
	note := row.take("note")
	content := object{"note": note}
	if (kind == "creditCard" || kind == "identity") && json.Valid([]byte(note)) {
		if parsed, err := r.parseObject([]byte(note)); err == nil {
			content = parsed
		}
	}
	it.add("notes", content.text("note"))
	row.login(it)
	it.protonContent(content)
}
