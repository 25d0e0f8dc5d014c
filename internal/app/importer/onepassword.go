package importer

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"keystead.example/keystead/internal/vault/site"
)

// onePasswordCategories leaves logins, notes and bare passwords without a category.
var onePasswordCategories = categories{
	"001": "", "002": "card", "003": "", "004": "identity", "005": "", "006": "document",
	"100": "software licence", "101": "bank account", "102": "database", "103": "driving licence",
	"104": "outdoor licence", "105": "membership", "106": "passport", "107": "reward programme",
	"108": "social security number", "109": "wireless router", "110": "server", "111": "email account",
	"112": "api credential", "113": "medical record", "114": "ssh key", "115": "crypto wallet",
}

func isOnePassword(doc object) bool {
	accounts := doc.children("accounts")
	return len(accounts) > 0 && mostly(accounts, func(o object) bool { return o.child("attrs") != nil && o.has("vaults") })
}

func (r *reader) onePassword(doc object, files *archive) error {
	accounts, err := doc.list("accounts")
	if err != nil {
		return err
	}
	for _, m := range files.under("export.attributes") {
		m.claimed = true
	}
	for _, account := range accounts {
		var above []string
		if len(accounts) > 1 {
			above = []string{account.child("attrs").text("accountName")}
		}
		r.onePasswordIcon(account.child("attrs").text("avatar"), files)
		vaults, err := account.list("vaults")
		if err != nil {
			return err
		}
		for _, vault := range vaults {
			if err := r.onePasswordVault(vault, above, files); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reader) onePasswordVault(vault object, above []string, files *archive) error {
	attrs := vault.child("attrs")
	folder := append(slices.Clip(above), attrs.text("name"))
	r.onePasswordIcon(attrs.text("avatar"), files)
	r.leave("vault descriptions", attrs.drop("desc"))
	r.unread(vault, "attrs", "items")
	items, err := vault.list("items")
	if err != nil {
		return err
	}
	for _, o := range items {
		if wrapped := o.child("item"); wrapped != nil { // early exports
			o = wrapped
		}
		it := r.onePasswordItem(o, files)
		it.folder = folder
		if err := r.finish(it); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) onePasswordIcon(name string, files *archive) {
	if found := files.under("files/" + name); name != "" && len(found) > 0 {
		found[0].claimed = true
		r.leave("icons", true)
	}
}

func (r *reader) onePasswordItem(o object, files *archive) *item {
	it := newItem()
	overview, details := o.child("overview"), o.child("details")
	it.title, it.favorite = overview.text("title"), o.drop("favIndex")
	it.category = onePasswordCategories.name(o.text("categoryUuid"))
	it.Created = it.time("created", o.text("createdAt"))
	it.Modified = it.time("modified", o.text("updatedAt"))
	state := o.text("state")
	it.Archived, it.Trashed = state == "archived", o.flag("trashed") || state == "trashed" || state == "deleted"

	logins := details.children("loginFields")
	for _, field := range logins {
		if role := field.text("designation"); role == "username" || role == "password" {
			it.add(role, field.text("value"))
		}
	}
	it.add("password", details.text("password"))
	it.add("notes", details.text("notesPlain"))
	it.onePasswordAddresses(overview.text("url"), overview.children("urls"))
	for _, section := range details.children("sections") {
		var stored []string
		for _, field := range section.children("fields") {
			if name := it.onePasswordField(field, files); name != "" {
				stored = append(stored, name)
			}
		}
		it.section(section.text("title"), stored)
		section.drop("name", "hideAddAnotherField")
	}
	for _, field := range logins { // the rest of a saved web form
		name, kind := cmp.Or(field.text("name"), field.text("id")), cmp.Or(field.text("fieldType"), field.text("type"), "T")
		if value := field.text("value"); value != "" {
			it.custom(it.typed(name, kind == "T", kind == "P"), value)
		}
	}
	if document := details.child("documentAttributes"); document != nil {
		it.onePasswordFile(document, files)
	}
	for _, old := range details.children("passwordHistory") {
		it.replacedPassword(old.text("value"), old.text("time"))
	}
	it.dateUnchangedPassword()
	it.add("tags", strings.Join(overview.texts("tags"), ","))
	if details["passkey"] != nil {
		details["passkey"] = []any{details["passkey"]}
		it.passkeys(details, "passkey")
	}

	r.onePasswordIcon(overview.child("icons").child("detail").text("fileId"), files)
	r.leave("Watchtower settings", overview.drop("watchtowerExclusions"))
	r.leave("autofill settings", details.drop("htmlForm"))
	r.leave(derivedValues, overview.drop("subtitle", "ainfo", "ps", "pbe", "pgrng"))
	overview.drop("icons")
	it.Source.ID = o.text("uuid")
	it.rest("", o)
	return it
}

// onePasswordMatches gives our names for the ways to match an address.
var onePasswordMatches = map[string]string{"": "", "default": "", "host": site.MatchHost, "never": site.Never}

// onePasswordAddresses reads an item's links. First repeats one of them, without its mode.
func (it *item) onePasswordAddresses(first string, links []object) {
	main := slices.IndexFunc(links, func(link object) bool { return link.peek("url") == first })
	if main < 0 {
		it.address(first, "")
	} else {
		links = slices.Concat(links[main:main+1], links[:main], links[main+1:])
	}
	for _, link := range links {
		address, mode := link.text("url"), link.text("mode")
		name := cmp.Or(it.matchedBy(onePasswordMatches, mode, address), "url")
		if label := link.text("label"); label != "website" {
			it.add(name+" label", label)
		}
		if _, err := site.Parse(address); err == nil && mode == "never" && (len(links) > 1 || main < 0 && first != "") {
			it.rule(site.FieldBlocked, address) // or another address could let it in
		}
	}
}

// onePasswordField reads one field of a section, and returns the name it was given.
// Its value is an object with a single key, which names the type.
func (it *item) onePasswordField(field object, files *archive) string {
	name := cmp.Or(field.text("title"), field.text("id"))
	field.drop("indexAtSource", "guarded", "multiline", "dontGenerate", "inputTraits", "clipboardFilter", "placeholder")
	value := field.child("value")
	if len(value) != 1 {
		if field["value"] != nil {
			it.rest(name, field["value"])
			field.drop("value")
		}
		return ""
	}
	var kind string
	for kind = range value {
	}
	text := value.text(kind)
	number, notNumber := strconv.ParseInt(text, 10, 64)
	switch {
	case kind == "totp" && text != "":
		stored := it.custom("totp", text)
		if name != "one-time password" && !strings.HasPrefix(name, "TOTP_") {
			it.add(stored+" label", name)
		}
		return stored
	case kind == "date" && notNumber == nil:
		text = time.Unix(number, 0).UTC().Format(time.DateOnly)
	case kind == "monthYear" && notNumber == nil && len(text) == 6:
		text = text[:4] + "-" + text[4:]
	case kind == "email":
		text = cmp.Or(text, value.child(kind).text("email_address"))
	case kind == "reference" && text != "":
		it.doubt("%q links to another item, and holds only 1Password's ID for it", name)
	case kind == "file" && value.child(kind) != nil:
		it.onePasswordFile(value.child(kind), files)
	}
	stored := ""
	if text != "" {
		stored = it.custom(it.typed(name, kind == "string", kind == "concealed"), text)
	}
	it.rest(name, value[kind]) // the parts of an address or an SSH key
	clear(value)
	return stored
}

func (it *item) onePasswordFile(o object, files *archive) {
	it.attachFirst(files.under("files/"+cmp.Or(o.text("documentId"), "?")), o.text("fileName"))
	o.drop("decryptedSize")
}
