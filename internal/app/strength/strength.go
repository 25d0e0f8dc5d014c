// Package strength estimates how many guesses a password would take, for one who knows the usual habits:
// common passwords, words and names, digits for letters, runs, rows of keys, years and repeats.
// Its words are English, so it overrates a word of another language. See journal/audit.md.
package strength

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/ccojocar/zxcvbn-go/data"
)

const (
	// longest bounds the work. Characters past it count for nothing.
	longest     = 128
	longestWord = 24
	// shortest is the least length of a pattern. Random text is full of shorter ones.
	shortest = 3
	// joinBits pays for guessing which kind of pattern comes next.
	joinBits = 2
)

// ranks has the place of each word in its list. Only the lists are taken from that module: its
// estimator reads them while the program starts, which would cost every command 55 ms.
var ranks = sync.OnceValue(func() map[string]int {
	ranks := map[string]int{}
	for _, name := range []string{"Passwords", "English", "FemaleNames", "MaleNames", "Surnames"} {
		var file struct{ List []string }
		if err := json.Unmarshal(data.MustAsset("data/"+name+".json"), &file); err != nil {
			panic(err) // It is part of the program.
		}
		for i, word := range file.List {
			if rank, listed := ranks[word]; !listed || i < rank {
				ranks[word] = i + 1
			}
		}
	}
	return ranks
})

var (
	lookalikes = strings.NewReplacer("4", "a", "@", "a", "3", "e", "1", "i", "!", "i", "0", "o", "5", "s", "$", "s", "7", "t")
	rows       = []string{"abcdefghijklmnopqrstuvwxyz", "01234567890", "!@#$%^&*()", "qwertyuiop", "asdfghjkl", "zxcvbnm", "azertyuiop", "qwertzuiop", "1qaz2wsx3edc4rfv", "1q2w3e4r5t6y"}
)

// Bits returns the binary logarithm of the number of guesses.
func Bits(password string) float64 {
	var text []rune
	for _, r := range password {
		if text = append(text, r); len(text) == longest {
			break
		}
	}
	lower := []rune(strings.Map(unicode.ToLower, string(text)))
	plain := []rune(lookalikes.Replace(string(lower)))
	alone := math.Log2(alphabet(text))

	least := make([]float64, len(text)+1) // for each beginning of the text, by its cheapest split into patterns
	for end := 1; end <= len(text); end++ {
		least[end] = least[end-1] + alone
		for start := max(0, end-longestWord); start <= end-shortest; start++ {
			part := string(lower[start:end])
			guesses := min(asWord(part), 4*asWord(string(plain[start:end])), asRun(part), asNumber(part))
			least[end] = min(least[end], least[start]+joinBits+math.Log2(guesses)+capitalBits(text[start:end]))
		}
		for period := 1; period < end; period++ {
			start := end
			for start > period && text[start-1] == text[start-1-period] {
				start--
			}
			if end-start >= shortest {
				least[end] = min(least[end], least[start]+joinBits+math.Log2(float64(end-start)))
			}
		}
	}
	return least[len(text)]
}

// alphabet counts the characters of the classes that occur.
func alphabet(text []rune) (size float64) {
	for _, class := range []struct {
		has  func(rune) bool
		size float64
	}{
		{unicode.IsLower, 26},
		{unicode.IsUpper, 26},
		{unicode.IsDigit, 10},
		{func(r rune) bool { return !unicode.In(r, unicode.Lower, unicode.Upper, unicode.Digit) }, 33},
	} {
		if slices.ContainsFunc(text, class.has) {
			size += class.size
		}
	}
	return size
}

// capitalBits is one for a first capital or for nothing else, and more for a mix.
func capitalBits(part []rune) float64 {
	switch {
	case !slices.ContainsFunc(part, unicode.IsUpper):
		return 0
	case !slices.ContainsFunc(part[1:], unicode.IsUpper) || !slices.ContainsFunc(part, unicode.IsLower):
		return 1
	}
	return float64(len(part))
}

// Each of these returns the guesses for a part of one kind, or infinity if it is of another.

func asWord(part string) float64 {
	if rank, listed := ranks()[part]; listed {
		return float64(rank)
	}
	return math.Inf(1)
}

func asRun(part string) float64 {
	const starts = 32
	backwards := []byte(part)
	slices.Reverse(backwards)
	for _, row := range rows {
		if strings.Contains(row, part) || strings.Contains(row, string(backwards)) {
			return starts * float64(len(part))
		}
	}
	return math.Inf(1)
}

func asNumber(part string) float64 {
	const years = 200
	switch {
	case strings.Trim(part, "0123456789") != "":
		return math.Inf(1)
	case len(part) == 4 && part >= "1900" && part < "2100":
		return years
	}
	return math.Pow10(len(part))
}
