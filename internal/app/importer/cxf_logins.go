package importer

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/app/totp"
	"keystead.example/keystead/internal/vault/site"
)

// A CXF item may have several logins, and keys for one-time codes beside them. A record has one account.

// cxfLogins has the records of an item's logins, the item's own first.
type cxfLogins []*item

// next returns the record for an item's next login. A further one gets the item's addresses, and is known by its user's name.
func (logins *cxfLogins) next(it *item, user string) *item {
	own := it
	if len(*logins) > 0 {
		own = newItem()
		for _, name := range slices.Sorted(maps.Keys(it.Fields)) {
			if site.Governs(name, it.Fields[name]) && own.afford(len(it.Fields[name])) {
				own.store(name, it.Fields[name])
			}
		}
		if it.Source.ID != "" {
			own.Source.ID = it.Source.ID + " login " + cleanName(user)
		}
		it.afford(own.work)
	}
	*logins = append(*logins, own)
	return own
}

// withCodeOf returns the record to which a key with this user's name belongs. Where there is one login, the name is only a label.
func (logins cxfLogins) withCodeOf(it *item, user string) *item {
	if len(logins) < 2 {
		return it
	}
	if i := slices.IndexFunc(logins, func(l *item) bool { return user != "" && strings.EqualFold(l.Fields["username"], user) }); i >= 0 {
		return logins[i]
	}
	it.doubt("the item has several logins, and a one-time code that names none of them; this record has it, so check whose it is")
	return it
}

// takeCodeFrom makes a custom field the item's one-time code if it holds one's address, as in 1Password's files.
func (logins cxfLogins) takeCodeFrom(it *item, fields []string) {
	for _, name := range fields {
		value := it.Fields[name]
		if _, err := totp.Parse(value); err == nil && strings.HasPrefix(strings.ToLower(value), "otpauth://") && it.Fields["totp"] == "" {
			logins.withCodeOf(it, "").add("totp", value)
		}
	}
}

// cxfUser returns the user's name in a credential, without taking it.
func cxfUser(c object) string { return cmp.Or(c.child("username").peek("value"), c.peek("username")) }
