package importer

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/site"
)

// Only the functions here make a field that has a say in which pages get a login. The owner's own fields never do.

// address adds one of the login's own addresses, and returns the name of its field.
func (it *item) address(value, match string) string {
	if value == "" {
		return ""
	}
	name := it.store("url", value)
	if match == "" && site.HasWildcard(value) { // Few products take it for one.
		match = site.MatchDomain
	}
	if match != "" && name != "" {
		it.store(name+site.MatchSuffix, match)
	}
	return name
}

// matchedBy is address for a product's own name of the way to match. One that is not listed fills nowhere.
func (it *item) matchedBy(ways map[string]string, way, value string) string {
	match, known := ways[way]
	if !known && value != "" {
		match = site.Never
		it.doubt("an address has a rule for matching that Keystead does not know, so the login is not filled in there")
	}
	return it.address(value, match)
}

// rule adds a pattern or a blocked address.
func (it *item) rule(name, value string) {
	if value != "" {
		it.store(name, value)
	}
}

// ruleWord adds a word to the rule for the whole record.
func (it *item) ruleWord(word string) {
	if had, ok := it.Fields[site.FieldRule]; !ok {
		it.store(site.FieldRule, word)
	} else if !slices.Contains(site.Words(had), word) {
		it.Fields[site.FieldRule] = strings.TrimSpace(had + " " + word)
	}
}

// neverBecause is the stricter reading of a rule that Keystead cannot keep.
func (it *item) neverBecause(reason string) {
	if it.ruleWord(site.Never); it.hasAddress() {
		it.doubt("%s, so it is never filled in; to allow that, remove its field %q", reason, site.FieldRule)
	}
}

func (it *item) hasAddress() bool { return it.Fields["url"]+it.Fields[site.FieldPattern] != "" }

// app adds an Android app. A product that knows its signature checks that, and an address could not.
func (it *item) app(id string, signed bool) {
	switch address := "androidapp://" + strings.TrimPrefix(id, "androidapp://"); {
	case id == "":
	case signed:
		it.doubt("an Android app is known by a signature that Keystead cannot check, so the login is not filled in there")
	default:
		it.furtherAddress(address, "")
	}
}

// furtherAddress is address, unless the item has that one.
func (it *item) furtherAddress(value, match string) {
	if it.addresses == nil {
		it.addresses = map[string]bool{}
		for name, had := range it.Fields {
			it.addresses[had] = it.addresses[had] || site.IsField(name)
		}
	}
	if !it.addresses[value] {
		it.addresses[value] = true
		it.address(value, match)
	}
}

// checkRules warns of the addresses and rules that will not work as they did.
func (it *item) checkRules() {
	if it.ours || it.Trashed {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(it.Fields)) {
		value := it.Fields[name]
		switch err := site.Check(name, value); {
		case site.IsField(name):
			it.checkAddress(name, value)
		case site.IsPattern(name) && err == nil:
			it.doubt("%q is a pattern, which counts only at the domains that it spells out whole; try it with `keystead search --site`", name)
		case site.IsPattern(name):
			it.doubt("%v, so it matches no page", err)
		case err != nil:
			it.doubt("%v, so the login is not filled in until that is mended", err)
		}
	}
}

// checkAddress warns of an address that other products read more widely than Keystead does.
func (it *item) checkAddress(name, value string) {
	saved, err := site.Parse(value)
	hasScheme, hasPath := strings.Contains(value, "://"), site.Path(value) != ""
	switch way := it.Fields[name+site.MatchSuffix]; {
	case way == site.Never:
	case err != nil:
		it.doubt("%q is not the address of a site, so the login is not filled in there", name)
	case !hasScheme && saved.LooksLocal():
		it.doubt("%q has no scheme, so the login is filled in only by https; if the site uses http, put http:// before it", name)
	case way == site.MatchPrefix && !hasPath:
		it.doubt("%q is a prefix that ends in a host's name, so the login is filled in only at that very host", name)
	}
}

// globPattern spells as a pattern an address that has wildcards. One with no scheme means https, and one with no path any path.
func globPattern(glob string, spell func(part string, inHost bool) string) string {
	scheme, rest, hasScheme := strings.Cut(glob, "://")
	if !hasScheme {
		scheme, rest = "https", glob
	}
	host, path, _ := strings.Cut(rest, "/")
	return "^" + site.Wildcards(scheme, "https?") + "://" + spell(host, true) + "/(?-i:" + cmp.Or(spell(path, false), ".*") + ")$"
}
