package records

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records/codec"
)

// matching returns the test of one search. It reads no more of a record once it has found every word.
func matching(query string) func(*Merged) bool {
	var (
		letters = foldedLetters{}
		words   = bytes.Fields(letters.append(nil, query))
		missing [][]byte
		h       Heads
		text    []byte
	)
	completes := func(part string) bool {
		text = letters.append(text[:0], part)
		missing = slices.DeleteFunc(missing, func(word []byte) bool { return bytes.Contains(text, word) })
		return len(missing) == 0
	}
	return func(r *Merged) bool {
		if r.trashed {
			return false
		}
		if missing = append(missing[:0], words...); completes(r.path) {
			return true
		}
		h = r.Heads(h[:0])
		for of := range h.ByKey() {
			switch w := &of[0]; {
			case w.Unset() || w.Key == "fpassword" || w.Key == "ftotp" || w.Key == "f"+FieldPasskey:
			case w.Key[0] == codec.TagField && completes(w.Value), w.Key[0] == codec.TagFile && completes(w.Key[1:]):
				return true
			}
		}
		return false
	}
}

// foldedLetters remembers what names.Fold, which is slow, makes of each letter outside ASCII.
type foldedLetters map[rune]string

// append appends a text, folded.
func (known foldedLetters) append(b []byte, s string) []byte {
	for _, r := range s {
		switch {
		case 'A' <= r && r <= 'Z':
			b = append(b, byte(r)+'a'-'A')
		case r < utf8.RuneSelf:
			b = append(b, byte(r))
		default:
			folded, ok := known[r]
			if !ok {
				folded = names.Fold(string(r))
				known[r] = folded
			}
			b = append(b, folded...)
		}
	}
	return b
}
