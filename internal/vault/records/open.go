package records

import (
	"slices"
	"strings"
)

// openFields are shown without being asked for, also with a number after them.
var openFields = []string{
	"username", "email", "url", "title", "tags", "category", "favorite", "folder", "expires",
	FieldPath, FieldState, FieldArchived, FieldPurge,
}

// IsSecret errs towards hiding: an imported field of any name may hold a PIN.
func IsSecret(field string) bool {
	return !slices.Contains(openFields, strings.TrimRight(field, "0123456789"))
}
