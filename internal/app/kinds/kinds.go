// Package kinds tells logins, cards, identities and notes apart, and lays out the fields of each.
//
// An import keeps the other product's names for its fields, so one place in a form answers to several.
package kinds

import (
	"maps"
	"slices"
	"strings"
	"unicode"
)

// Kind is a shelf of the list, and a form.
type Kind string

// The kinds. A record of any other category, such as a passport, is a login if it has a login's fields, and otherwise a note.
const (
	Login    Kind = "login"
	Card     Kind = "card"
	Identity Kind = "identity"
	Note     Kind = "note"
)

// Of returns the kind of a record, from what a keystead.Label says of it.
func Of(category string, signsIn bool) Kind {
	switch plain(category) {
	case "card", "creditcard", "paymentcard":
		return Card
	case "identity", "address", "name", "personalinfo":
		return Identity
	}
	if signsIn {
		return Login
	}
	return Note
}

// Place is one box of a form.
type Place struct {
	// Name is the record's own name for the field, or the name that a new field gets.
	Name string `json:"name"`
	// Label is empty for a field that records of every kind have, such as "notes".
	Label string `json:"label,omitempty"`
	// Keyboard is a value of HTML's inputmode, or "words" for a text whose words begin with capitals.
	Keyboard string `json:"keyboard,omitempty"`
	Example  string `json:"example,omitempty"`
	// Open says that the value is no secret in a record of this kind, though listings hide a field of that name.
	Open bool `json:"open,omitempty"`
	// Main marks the value that is most often copied.
	Main bool `json:"main,omitempty"`
	// Telling marks an open value that a list shows under the record's name.
	Telling bool `json:"-"`

	aliases  string // other products' names, as plain spells them
	ifFilled bool   // a new record has no box for it
	unless   string // the place that stands in for this one
}

// Form lays out a record that has some fields. It has a place for those that the kind knows, and for those that it offers.
func Form(kind Kind, fields map[string]string) (form []Place) {
	names := map[string]string{}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(fields))) {
		names[plain(name)] = name
	}
	filled := map[string]string{}
	for _, p := range forms[kind] {
		if _, has := fields[p.Name]; has {
			filled[p.Name] = p.Name
		} else if p.Label != "" {
			for alias := range strings.FieldsSeq(plain(p.Name) + " " + p.aliases) {
				if name, has := names[alias]; has && filled[p.Name] == "" {
					filled[p.Name] = name
				}
			}
		}
	}
	for _, p := range forms[kind] {
		if name := filled[p.Name]; name != "" {
			p.Name = name
		} else if p.ifFilled || filled[p.unless] != "" {
			continue
		}
		form = append(form, p)
	}
	return form
}

// Blank lays out a new record of each kind.
func Blank() map[Kind][]Place {
	all := map[Kind][]Place{}
	for kind := range forms {
		all[kind] = Form(kind, nil)
	}
	return all
}

// plain spells a name in small letters and digits alone.
func plain(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}
