// Package passgen makes random passwords and passphrases.
package passgen

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/words"
)

// Defaults and limits.
const (
	DefaultLength = 24 // about 150 bits with every class
	DefaultWords  = 7  // about 90 bits
	MaxLength     = 1024
	MaxWords      = 128
)

// Options shapes a password. The zero value gives DefaultLength characters of all
// four classes.
type Options struct {
	Length                                int
	NoLower, NoUpper, NoDigits, NoSymbols bool
	// NoLookalikes leaves out 0, O, 1, l and I.
	NoLookalikes bool
	// Exclude lists further characters to leave out.
	Exclude string
}

// Password returns a password with at least one character of each class in use.
// Every such password is equally likely.
func Password(o Options) (string, error) {
	length, classes := cmp.Or(o.Length, DefaultLength), o.classes()
	if len(classes) == 0 {
		return "", errors.New("no characters are left to choose from")
	}
	if length < len(classes) || length > MaxLength {
		return "", fmt.Errorf("the length must be between %d and %d", len(classes), MaxLength)
	}
	alphabet := strings.Join(classes, "")
	out := make([]byte, length)
	// Drawing again, instead of planting one character of each class, keeps it even.
	for {
		for i := range out {
			out[i] = alphabet[pick(len(alphabet))]
		}
		password := string(out)
		if !slices.ContainsFunc(classes, func(c string) bool { return !strings.ContainsAny(password, c) }) {
			return password, nil
		}
	}
}

func (o Options) classes() []string {
	exclude := o.Exclude
	if o.NoLookalikes {
		exclude += "0O1lI"
	}
	var classes []string
	add := func(off bool, class string) {
		kept := slices.DeleteFunc([]rune(class), func(r rune) bool { return strings.ContainsRune(exclude, r) })
		if !off && len(kept) > 0 {
			classes = append(classes, string(kept))
		}
	}
	add(o.NoLower, "abcdefghijklmnopqrstuvwxyz")
	add(o.NoUpper, "ABCDEFGHIJKLMNOPQRSTUVWXYZ")
	add(o.NoDigits, "0123456789")
	// No quotes, backslash, space or angle brackets, which forms and shells mangle.
	add(o.NoSymbols, "!#$%&()*+,-./:;=?@[]^_{}~")
	return classes
}

// Passphrase returns count random words, of 12.9 bits each, joined by separator.
// A count of zero means DefaultWords.
func Passphrase(count int, separator string) (string, error) {
	count = cmp.Or(count, DefaultWords)
	if count < 1 || count > MaxWords {
		return "", fmt.Errorf("the number of words must be between 1 and %d", MaxWords)
	}
	list := words.List()
	out := make([]string, count)
	for i := range out {
		out[i] = list[pick(len(list))]
	}
	return strings.Join(out, separator), nil
}

func pick(n int) int {
	i, err := rand.Int(rand.Reader, big.NewInt(int64(n)))
	if err != nil {
		panic(err) // the system's random source is documented never to fail
	}
	return int(i.Int64())
}
