package importer

import (
	"cmp"
	"encoding/pem"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/app/passkey"
)

var cxfCategories = categories{
	"basic-auth": "", "passkey": "", "totp": "", "note": "", "custom-fields": "", "file": "", "item-reference": "", "generated-password": "",
	"credit-card": "card", "address": "identity", "person-name": "identity", "identity-document": "identity document",
	"drivers-license": "driving licence", "ssh-key": "ssh key", "api-key": "api key",
}

// cxfNames has the names that the forms know, by a credential's type and its member. Other members keep their own.
var cxfNames = map[[2]string]string{
	{"note", "content"}: "notes", {"credit-card", "fullName"}: "cardholderName", {"address", "territory"}: "state", {"address", "tel"}: "phone",
	{"person-name", "title"}: "honorific", {"person-name", "given"}: "firstName", {"person-name", "given2"}: "middleName",
	{"person-name", "surname"}: "lastName", {"api-key", "url"}: "api address", {"generated-password", "password"}: "generated password",
}

var cxfPasskey = passkeyKeys{"rpId", "username", "credentialId", "userHandle", "key"}

// cxfOrder has the login claim its names first, and the owner's own fields last.
func cxfOrder(c object) int {
	return map[string]int{"basic-auth": -1, "custom-fields": 1}[c.peek("type")]
}

// cxfCredentials reads an item's credentials. A record has one passkey and one login, so it returns an item for each further one.
func (r *reader) cxfCredentials(it *item, credentials []object) (further []*item) {
	slices.SortStableFunc(credentials, func(a, b object) int { return cxfOrder(a) - cxfOrder(b) })
	var logins cxfLogins
	for _, c := range credentials {
		kind, into := cleanName(c.text("type")), it
		it.category = cmp.Or(it.category, cxfCategories.name(kind))
		switch kind {
		case "basic-auth":
			if into = logins.next(it, cxfUser(c)); into != it {
				further = append(further, into)
			}
			into.add("username", r.cxfValue(c, "username"))
			into.add("password", r.cxfValue(c, "password"))
			into.closeLogin()
		case "passkey":
			r.leave("extensions of passkeys, such as PRF, which are kept but not used", len(c.child("fido2Extensions")) > 0)
			own, id := it, c.peek(cxfPasskey.id)
			if it.Fields[passkey.FieldParty] != "" {
				own = newItem()
			}
			if !own.takePasskey(c, cxfPasskey, base64URL) {
				it.keepPasskey(c)
			} else if own != it {
				own.Source.ID = "passkey " + cleanName(id)
				further = append(further, own)
			}
		case "totp":
			into = logins.withCodeOf(it, cxfUser(c))
			into.cxfCode(c, it.title)
		case "ssh-key":
			if der, err := base64URL(c.peek("privateKey")); err == nil && len(der) > 0 {
				c["privateKey"] = string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
			}
		case "file":
			it.attachFirst(nil, c.text("name")) // Only the protocol carries the contents, from app to app.
			c.drop("id", "decryptedSize", "integrityHash")
		case "item-reference":
			r.leave("links between items", c.drop("reference"))
		case "custom-fields":
			it.closeIfLogin()
			logins.takeCodeFrom(it, it.cxfCustomFields(c))
		}
		for _, key := range slices.Sorted(maps.Keys(c)) {
			into.add(cmp.Or(cxfNames[[2]string{kind, key}], key), r.cxfValue(c, key))
		}
	}
	return further
}

// cxfValue takes a member that is plain, or an "editable field" around its value.
func (r *reader) cxfValue(c object, key string) string {
	field := c.child(key)
	if !field.has("value") {
		return c.text(key)
	}
	r.leave("labels of standard fields", field.drop("label"))
	field.drop("id", "fieldType")
	return field.text("value")
}

// cxfCustomFields returns the names that they get.
func (it *item) cxfCustomFields(c object) (stored []string) {
	for _, field := range c.children("fields") {
		kind := field.text("fieldType")
		field.drop("id")
		stored = append(stored, it.custom(it.typed(field.text("label"), kind == "string", kind == "concealed-string"), field.text("value")))
	}
	c.drop("id")
	if stored != nil {
		it.section(c.text("label"), stored)
	}
	return stored
}

// cxfCode leaves a key that gives no codes in its parts.
func (it *item) cxfCode(c object, title string) {
	digits, algorithm := c.peek("digits"), c.peek("algorithm")
	if algorithm == "steam" {
		digits, algorithm = "S", ""
	}
	label := strings.Trim(c.text("issuer")+":"+c.text("username"), ":")
	if uri := it.totpURI(cmp.Or(label, cleanName(title)), c.peek("secret"), c.peek("period"), digits, algorithm); uri != "" {
		it.add("totp", uri)
		c.drop("secret", "period", "digits", "algorithm")
	} else {
		it.add("totp label", label)
	}
}
