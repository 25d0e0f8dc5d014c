package codec

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

func CheckField(name, value string) error {
	if len(value) > MaxValue {
		return fmt.Errorf("%w value for %.60q: it is larger than %d KiB; attach it as a file", ErrInvalid, name, MaxValue>>10)
	}
	return CheckName("field name", name, MaxName)
}

// Numbered returns "name (n)", cut to at most limit bytes.
func Numbered(name string, n, limit int) string {
	suffix := fmt.Sprintf(" (%d)", n)
	return Truncate(name, limit-len(suffix)) + suffix
}

func Truncate(s string, limit int) string {
	if len(s) <= limit {
		return s
	}
	for !utf8.RuneStart(s[limit]) {
		limit--
	}
	return s[:limit]
}

// Limits on what a record holds, in bytes.
const (
	// MaxPath bounds a record's path.
	MaxPath = 1024
	// MaxName bounds the name of a field or of an attachment.
	MaxName = 1024
	// MaxValue bounds a field's value, so that any one write fits a body.
	MaxValue = 256 << 10
	// MaxFile bounds an attachment.
	MaxFile = 100 << 20
)

// Unprintable reports the characters that could break a line or drive a terminal.
func Unprintable(r rune) bool { return unicode.IsControl(r) || r == '\u2028' || r == '\u2029' }

func ValidName(s string, limit int) bool {
	if s == "" || len(s) > limit {
		return false
	}
	for i := range len(s) {
		if s[i] < ' ' || s[i] > '~' {
			return utf8.ValidString(s) && !strings.ContainsFunc(s, Unprintable)
		}
	}
	return true
}

func CheckName(what, s string, limit int) error {
	if ValidName(s, limit) {
		return nil
	}
	return fmt.Errorf("%w %s %.60q: it must be 1 to %d bytes of UTF-8 with no control characters", ErrInvalid, what, s, limit)
}

// ErrInvalid refuses input that no change can hold.
var ErrInvalid = errors.New("invalid")

// The names under which values other than fields are listed.
const (
	FieldPath     = "@path"
	FieldState    = "@state"    // "kept" or "deleted"
	FieldArchived = "@archived" // "yes" or unset
	FieldPurge    = "@purge"    // only among held values
	FieldFile     = "@file/"    // followed by the attachment's name
)

// Label returns the name under which a key is listed, or "" if it never is.
func Label(key string) string {
	switch {
	case key[0] == TagField:
		return key[1:]
	case key[0] == TagFile:
		return FieldFile + key[1:]
	case key == KeyPath:
		return FieldPath
	case key == KeyState:
		return FieldState
	case key == KeyArchived:
		return FieldArchived
	case key == KeyPurge:
		return FieldPurge
	}
	return ""
}
