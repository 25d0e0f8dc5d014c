package records

import (
	"strings"

	"keystead.example/keystead/internal/vault/site"
)

// A Part names fields that mean something only together, and so are imported and chosen together.
// A login is one, and so is a passkey. Any other field is a part by itself.
type Part string

const (
	loginPart   Part = "login"
	passkeyPart Part = "passkey"
)

// ExtraPrefix begins the names of the fields that KeePassXC-Browser fills into a page's further inputs.
const ExtraPrefix = "KPH: "

// PartOf returns the part that has a field.
func PartOf(name string) Part {
	switch {
	case isFilledSecret(name) || saysWhose(name) || name == site.FieldExpires || site.Governs(name, ""):
		return loginPart
	case strings.HasPrefix(name, PasskeyPrefix):
		return passkeyPart
	}
	return Part("field " + name)
}

// IsAccount reports whether a part is a login or a passkey.
func (p Part) IsAccount() bool { return p == loginPart || p == passkeyPart }

// isFilledSecret reports whether a page gets a field's value, or a code that is made from it.
func isFilledSecret(name string) bool {
	return name == "password" || name == "totp" || strings.HasPrefix(name, ExtraPrefix)
}

// saysWhose reports whether a field says for whom, or for where, a login's secrets are.
func saysWhose(name string) bool {
	return name == "username" || name == "email" || site.IsField(name) || site.IsPattern(name)
}

// SameSite reports whether two addresses are equal, or name one site.
func SameSite(a, b string) bool {
	x, err := site.Parse(a)
	y, _ := site.Parse(b)
	return a == b || err == nil && x == y
}

// isWithin reports whether some fields are for the same user as others, and for no site that those lack.
func isWithin(fields, others map[string]string) bool {
	for name, value := range fields {
		hasSite := false
		for other, address := range others {
			hasSite = hasSite || site.IsField(name) && site.IsField(other) && SameSite(value, address)
		}
		if saysWhose(name) && value != "" && value != others[name] && !hasSite {
			return false
		}
	}
	return fields["username"] == others["username"]
}

// sameAccount reports whether two sets of fields are for one user at the same sites.
func sameAccount(a, b map[string]string) bool {
	for _, fields := range []map[string]string{a, b} {
		for name := range fields {
			if saysWhose(name) && a[name] != b[name] && (!site.IsField(name) || !SameSite(a[name], b[name])) {
				return false
			}
		}
	}
	return true
}
