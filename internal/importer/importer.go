// Package importer reads the exports of other password managers, and our own.
package importer

import (
	"errors"

	"keystead.example/keystead"
)

// Errors that a caller can act on.
var (
	ErrUnknownFormat = errors.New("not an export of a known password manager")
	ErrWrongPassword = errors.New("wrong password or key file")
)

// Options supplies the secrets of an encrypted file.
type Options struct {
	// Password is called at most once, and only if the file is encrypted.
	Password func() ([]byte, error)
	// KeyFile is the contents of a KeePass key file.
	KeyFile []byte
}

// Result is what a file held.
type Result struct {
	Format  string // for people: "Bitwarden JSON"
	Entries []keystead.Entry
	// Warnings name what was doubtful or left behind. They hold no secret and are
	// safe to print.
	Warnings []string
}

// MaxFile bounds a file, and separately all that it unpacks to.
const MaxFile = 1 << 30

// Read tells the format of data from its content and reads all of it.
func Read(data []byte, o Options) (Result, error) {
	return Result{}, ErrUnknownFormat
}
