package records

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/site"
)

// FieldPasskey holds a passkey's private key, under KeePassXC's name for that.
const FieldPasskey = PasskeyPrefix + "PRIVATE_KEY_PEM"

// PasskeyPrefix begins the name of each field of a passkey.
const PasskeyPrefix = "KPEX_PASSKEY_"

// openFields are shown without being asked for, also with a number after them.
var openFields = []string{
	"username", "email", "url", "title", "tags", "category", "favorite", "folder", "expires",
	FieldPath, FieldState, FieldArchived, FieldPurge,
}

// IsSecret errs towards hiding: an imported field of any name may hold a PIN.
func IsSecret(field string) bool {
	return !site.IsRule(field) && !slices.Contains(openFields, strings.TrimRight(field, "0123456789"))
}

// Masked returns a value with mask in place of what is secret. An address may hold a password, also in a title.
func Masked(field, value, mask string) string {
	switch {
	case IsSecret(field):
		return mask
	case site.IsField(field) || strings.HasPrefix(field, site.FieldBlocked) || strings.Contains(value, "://"):
		return site.Mask(value, mask)
	}
	return value
}
