// Package importer reads the exports of other password managers, and our own.
//
// Each reader takes the values that it understands out of an item, and whatever is
// left becomes custom fields. So a column or key that a product adds tomorrow is
// kept, and what is left behind on purpose has to be named in the code.
package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/kdbx"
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
	// KeyFile is the contents of a KeePass key file, or nil.
	KeyFile []byte
}

// Result is what a file held.
type Result struct {
	Format  string // for people: "Bitwarden JSON"
	Entries []keystead.Entry
	// Warnings name what was doubtful or left behind. They hold no secret and are
	// safe to print.
	Warnings []string
	// Stash, if not nil, has the contents of the entries' files. Only ReadFrom sets it.
	Stash *Stash
}

// Read tells the format of data from its content and reads all of it.
func Read(data []byte, o Options) (Result, error) {
	return read(o, func(r *reader) error { return r.file(data) })
}

func read(o Options, file func(*reader) error) (Result, error) {
	r := &reader{options: o, room: MaxFile, left: map[string]int{}}
	if err := file(r); err != nil {
		return Result{}, err
	}
	if err := r.spend(0); err != nil { // the last warnings
		return Result{}, err
	}
	r.nameSource()
	var left []string
	for _, what := range slices.Sorted(maps.Keys(r.left)) {
		left = append(left, fmt.Sprintf("%s (%d)", what, r.left[what]))
	}
	if left != nil {
		r.Warnings = append(r.Warnings, "left behind: "+strings.Join(left, ", "))
	}
	return r.Result, nil
}

// nameSource gives each entry its product, which is the same in all of that product's formats. Our own exports get none:
// they are backups, which must bring back what was deleted, and their IDs are new each time.
func (r *reader) nameSource() {
	product, _, _ := strings.Cut(r.Format, " ")
	if product = cmp.Or(r.writer, product); strings.HasPrefix(product, "KeePass") {
		product = "KeePass"
	}
	for i := range r.Entries {
		if r.Entries[i].Source.Product = product; r.ours || product == "Keystead" {
			r.Entries[i].Source = keystead.Source{}
		}
	}
}

// reader gathers the result of one Read.
type reader struct {
	Result
	options Options
	room    int            // bytes that the entries may still take
	ours    bool           // the file is a KDBX export of our own
	writer  string         // the product, if the format is one that several write
	left    map[string]int // what has no place in a vault, counted by kind
}

func (r *reader) file(data []byte) error {
	switch {
	case len(data) > MaxFile:
		return errTooBig
	case bytes.HasPrefix(data, []byte(kdbx.Magic)):
		return r.kdbx(data)
	case bytes.HasPrefix(data, []byte(zipMagic)):
		return r.zip(data)
	case bytes.HasPrefix(data, []byte("-----BEGIN PGP")):
		return errPGP
	}
	text, err := decodeText(data)
	if err != nil {
		return err
	}
	switch start := bytes.TrimSpace(text); {
	case len(start) == 0:
		return errors.New("the file is empty")
	case start[0] == '{' && bytes.Contains(start, []byte("\n***5642bee8-")): // the line between items
		return errors.New("this is 1Password's old 1PIF format; export it again as 1PUX or CSV")
	case start[0] == '{', start[0] == '[' && json.Valid(start):
		return r.json(text, nil)
	case start[0] == '<':
		return r.keepassXML(text)
	default:
		return r.csv(text, "")
	}
}

// decodeText returns data as UTF-8. It guesses no encoding, since a wrong guess
// would change a password unseen.
func decodeText(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, fmt.Errorf("reading the text: %w", err)
	}
	n := 0
	for line := range bytes.Lines(text) {
		n++
		if !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			return nil, fmt.Errorf(`%w: line %d is not UTF-8 text; if a spreadsheet saved it, save it again as "CSV UTF-8"`, ErrUnknownFormat, n)
		}
	}
	return text, nil
}

func (r *reader) password() ([]byte, error) {
	if r.options.Password == nil {
		return nil, errors.New("the file is encrypted, and no password was given")
	}
	return r.options.Password()
}

// warn leaves no warning out, since any may be the one that matters. A file whose warnings do not fit is refused.
func (r *reader) warn(format string, args ...any) {
	if r.room >= 0 {
		warning := fmt.Sprintf(format, args...)
		r.Warnings, r.room = append(r.Warnings, warning), r.room-fieldCost-len(warning)
	}
}

// What several products have and a vault has not.
const (
	fieldTypes    = "types of fields, such as hidden or date"
	derivedValues = "values that the product derives from others"
)

// leave counts something that was there and has no place in a vault.
func (r *reader) leave(what string, present bool) {
	if present {
		r.left[what]++
	}
}

// spend accounts for n bytes of result.
func (r *reader) spend(n int) error {
	if r.room -= n; r.room < 0 {
		return errTooBig
	}
	return nil
}
