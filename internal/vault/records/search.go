package records

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf8"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records/codec"
)

// inHidden is the word of a query that asks for the hidden fields to be searched too.
const inHidden = "in:hidden"

// matching returns the test of one search. It reads no more of a record once it has found every word.
func matching(query string) func(*Merged) bool {
	var (
		letters = foldedLetters{}
		words   = bytes.Fields(letters.append(nil, query))
		missing [][]byte
		h       Heads
		text    []byte
	)
	given := len(words)
	words = slices.DeleteFunc(words, func(word []byte) bool { return string(word) == inHidden })
	hiddenToo := len(words) < given
	completes := func(part string) bool {
		text = letters.append(text[:0], part)
		missing = slices.DeleteFunc(missing, func(word []byte) bool { return bytes.Contains(text, word) })
		return len(missing) == 0
	}
	fieldCompletes := func(field, value string) bool {
		if isOpenToSearch(field) && !hiddenToo {
			// Masking an address is slow, and few hold a word.
			text = letters.append(text[:0], value)
			if !slices.ContainsFunc(missing, func(word []byte) bool { return bytes.Contains(text, word) }) {
				return false
			}
			if !IsSecret(field) {
				value = Masked(field, value, " ")
			}
			return outsideKeys(value, completes)
		}
		return hiddenToo && !isNeverSearched(field) && outsideKeys(value, completes)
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
			case w.Unset():
			case w.Key[0] == codec.TagField && fieldCompletes(w.Key[1:], w.Value), w.Key[0] == codec.TagFile && completes(w.Key[1:]):
				return true
			}
		}
		return false
	}
}

// isOpenToSearch leaves out what a search would give away a few letters at a time. A passkey's site and account are no secret, nor is a card's brand.
func isOpenToSearch(field string) bool {
	return !IsSecret(field) || field == "KPEX_PASSKEY_RELYING_PARTY" || field == "KPEX_PASSKEY_USERNAME" || field == "brand" || field == "cardType"
}

// isNeverSearched goes by a part of the name, since imports keep passwords, one-time-code keys and passkeys under many.
func isNeverSearched(field string) bool {
	name := strings.ToLower(field)
	return !isOpenToSearch(field) && (strings.Contains(name, "password") || strings.Contains(name, "otp") || strings.Contains(name, "passkey") || field == FieldOffer)
}

// outsideKeys reports whether any part of a text passes a test. It skips private keys as PEM, OpenSSH and OpenPGP write them.
func outsideKeys(text string, passes func(string) bool) bool {
	for {
		before, rest, found := strings.Cut(text, "-----BEGIN ")
		if !found {
			return passes(before)
		}
		label, body, _ := strings.Cut(rest, "-----")
		if passes(text[:len(text)-len(body)]) {
			return true
		}
		if text = body; strings.Contains(label, "PRIVATE KEY") {
			_, text, _ = strings.Cut(body, "-----END ")
		}
	}
}

// foldedLetters remembers what names.Fold, which is slow, makes of each letter outside ASCII.
type foldedLetters map[rune]string

// append appends a text, folded. It takes ASCII eight letters at a time.
func (known foldedLetters) append(b []byte, s string) []byte {
	const each = 0x0101010101010101
	for s != "" {
		if len(s) >= 8 {
			if eight := binary.LittleEndian.Uint64([]byte(s[:8])); eight&(0x80*each) == 0 {
				// A byte's top bit is set by the first sum from 'A' on, and by the second after 'Z'.
				capitals := (eight + (0x80-'A')*each) &^ (eight + (0x7f-'Z')*each) & (0x80 * each)
				b, s = binary.LittleEndian.AppendUint64(b, eight|capitals>>2), s[8:]
				continue
			}
		}
		r, size := rune(s[0]), 1
		switch {
		case 'A' <= r && r <= 'Z':
			b = append(b, byte(r)+'a'-'A')
		case r < utf8.RuneSelf:
			b = append(b, byte(r))
		default:
			r, size = utf8.DecodeRuneInString(s)
			folded, ok := known[r]
			if !ok {
				folded = names.Fold(string(r))
				known[r] = folded
			}
			b = append(b, folded...)
		}
		s = s[size:]
	}
	return b
}
