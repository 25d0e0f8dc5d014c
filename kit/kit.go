// Package kit is what a password manager needs beside its vault: new passwords, one-time codes, and the files of other
// password managers. The command and package mobile are built on it.
//
// It is apart from package keystead so that an app which only syncs does not carry the readers of all those files.
package kit

import (
	"errors"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/passgen"
	"keystead.example/keystead/internal/app/totp"
)

// Recipe shapes a password. The zero value gives 24 characters of all four classes, which is about 150 bits.
type Recipe struct {
	// Words, unless zero, asks for that many words joined by hyphens, of 12.9 bits each. Nothing else may then be set.
	Words int `json:"words,omitempty"`

	Length    int  `json:"length,omitempty"`
	NoLower   bool `json:"no_lower,omitempty"`
	NoUpper   bool `json:"no_upper,omitempty"`
	NoDigits  bool `json:"no_digits,omitempty"`
	NoSymbols bool `json:"no_symbols,omitempty"`
	// NoLookalikes leaves out 0, O, 1, l and I.
	NoLookalikes bool `json:"no_lookalikes,omitempty"`
	// Exclude lists further characters to leave out.
	Exclude string `json:"exclude,omitempty"`
}

// Generate returns a random password, with at least one character of each class in use.
// A recipe that cannot be met is a keystead.ErrInvalid.
func Generate(r Recipe) (password string, err error) {
	switch {
	case r.Words == 0:
		password, err = passgen.Password(passgen.Options{
			Length: r.Length, NoLower: r.NoLower, NoUpper: r.NoUpper, NoDigits: r.NoDigits, NoSymbols: r.NoSymbols,
			NoLookalikes: r.NoLookalikes, Exclude: r.Exclude,
		})
	case r == Recipe{Words: r.Words}:
		password, err = passgen.Passphrase(r.Words, "-")
	default:
		err = errors.New("a password of words takes no rule for characters")
	}
	return password, also(err, keystead.ErrInvalid)
}

// Code is a one-time code.
type Code struct {
	Code        string `json:"code"`
	SecondsLeft int    `json:"seconds_left"`
}

// OneTimeCode returns the code that is valid at some time. The key is what a record's field "totp" holds: an otpauth:// link,
// a steam:// secret or a Base32 secret. Any other is a keystead.ErrInvalid that does not quote it, so try a key before you save it.
func OneTimeCode(key string, at time.Time) (Code, error) {
	parsed, err := totp.Parse(key)
	if err != nil {
		return Code{}, also(err, keystead.ErrInvalid)
	}
	code, left := parsed.Code(at)
	return Code{code, int(left.Seconds())}, nil
}

// also makes an error match one of package keystead's, so that it has a code, and leaves its words alone.
func also(err, kind error) error {
	if err == nil {
		return nil
	}
	return coded{err, kind}
}

type coded struct {
	error
	kind error
}

func (e coded) Unwrap() []error { return []error{e.error, e.kind} }
