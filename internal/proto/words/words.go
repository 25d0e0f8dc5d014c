// Package words spells bytes as words that a person can read out, copy by hand
// and type again.
//
// The words are the EFF's long list without its four hyphenated entries: 7,772
// words of 12.9 bits each. Bytes are read as one big-endian number and written in
// that base, least significant digit first, so the leading words are evenly spread.
package words

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/sethvargo/go-diceware/diceware"
)

// minChecksum is the least number of values that the checksum may take. It takes
// more when the last word has room: 18,366 for 16 bytes.
const minChecksum = 1 << 12

// ErrChecksum means that every word exists, but together they are not a valid code.
var ErrChecksum = errors.New("the words do not check out: one is mistyped, or two are swapped")

// list is built on first use, so that commands that need no words don't pay for it.
var list = sync.OnceValue(func() []string {
	eff := diceware.WordListEffLarge()
	all := make([]string, 0, 7776)
	for i := range 7776 {
		roll := 0
		for place, rest := 1, i; place <= 10000; place, rest = place*10, rest/6 {
			roll += place * (rest%6 + 1)
		}
		if w := eff.WordAt(roll); !strings.Contains(w, "-") {
			all = append(all, w)
		}
	}
	slices.Sort(all)
	return all
})

// List returns the words in alphabetical order. The caller must not change it.
func List() []string { return list() }

// Encode spells data and a checksum as words joined by hyphens: 11 words for 16
// bytes, 21 for 32.
func Encode(data []byte) string {
	count, room := layout(len(data))
	sum := sha256.Sum256(append([]byte("keystead words v1\x00"), data...))
	check := new(big.Int).SetBytes(sum[:])
	n := new(big.Int).SetBytes(data)
	n.Mul(n, room).Add(n, check.Mod(check, room))
	return spell(n, count)
}

// Decode returns the n bytes that Encode spelled as s. Case is ignored, and so is
// whatever is not a letter: spaces, hyphens, line breaks and numbering. Errors name
// a word by its position only, since the words are usually a secret.
func Decode(s string, n int) ([]byte, error) {
	count, room := layout(n)
	var typed []string
	value, place := new(big.Int), big.NewInt(1)
	for w := range strings.FieldsFuncSeq(s, func(r rune) bool { return !unicode.IsLetter(r) }) {
		if len(typed) == count {
			return nil, fmt.Errorf("there are more than the %d words expected", count)
		}
		w = strings.ToLower(w)
		digit, ok := slices.BinarySearch(list(), w)
		if !ok {
			return nil, fmt.Errorf("word %d is not in the word list: check its spelling", len(typed)+1)
		}
		typed = append(typed, w)
		value.Add(value, new(big.Int).Mul(place, big.NewInt(int64(digit))))
		place.Mul(place, base())
	}
	if len(typed) != count {
		return nil, fmt.Errorf("expected %d words, found %d", count, len(typed))
	}
	if value.Div(value, room).BitLen() > 8*n {
		return nil, ErrChecksum
	}
	data := value.FillBytes(make([]byte, n))
	if Encode(data) != strings.Join(typed, "-") {
		return nil, ErrChecksum
	}
	return data, nil
}

// Show spells the first count words of data, with no checksum, for comparing by
// eye. Data should be a hash, with at least 13 bits for each word.
func Show(data []byte, count int) string {
	return spell(new(big.Int).SetBytes(data), count)
}

func base() *big.Int { return big.NewInt(int64(len(list()))) }

// layout returns how many words n bytes take, and how many values the room left
// over gives the checksum.
func layout(n int) (count int, room *big.Int) {
	capacity, room := big.NewInt(1), new(big.Int)
	for room.Cmp(big.NewInt(minChecksum)) < 0 {
		count++
		room.Rsh(capacity.Mul(capacity, base()), uint(8*n))
	}
	return count, room
}

// spell consumes n.
func spell(n *big.Int, count int) string {
	out := make([]string, count)
	digit := new(big.Int)
	for i := range out {
		n.DivMod(n, base(), digit)
		out[i] = list()[digit.Int64()]
	}
	return strings.Join(out, "-")
}
