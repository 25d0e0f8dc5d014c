package importer

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// dashlane reads the JSON of older releases: a list of flat items for each kind.
func (r *reader) dashlane(doc object) error {
	for _, kind := range slices.Sorted(maps.Keys(doc)) {
		items, err := doc.list(kind)
		if err != nil {
			return err
		}
		for _, o := range items {
			it := newItem()
			if kind != "AUTHENTIFIANT" {
				it.category = strings.ToLower(kind)
			}
			it.title = cmp.Or(o.text("title"), it.category)
			email, _ := scalar(o["email"])
			it.add("username", cmp.Or(o.text("login"), email))
			it.add("password", o.text("password"))
			it.address(o.text("domain"), "")
			it.add("notes", o.text("note"))
			it.rest("", o)
			if err := r.finish(it); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reader) dashlaneRow(it *item, row *row) {
	it.folder = []string{row.take("category")}
	row.login(it)
}

// dashlaneDetailsRow reads a payment, an ID, personal details or a Wi-Fi network.
func (r *reader) dashlaneDetailsRow(it *item, row *row) {
	kind := row.take("type")
	it.category = kind
	it.add("honorific", row.take("title"))
	it.add("password", row.take("passphrase"))
	// An ID's name is its holder's, and stays a field.
	if _, isID := row.column["placeofissue"]; !isID {
		it.title = row.take("itemname", "name", "accountname")
	}
	ssid := row.take("ssid")
	it.add("ssid", ssid)
	it.title = cmp.Or(it.title, ssid, kind)
	row.login(it)
}
