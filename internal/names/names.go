// Package names compares the names that people type: of records, fields, attachments and devices.
package names

import (
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Normal returns the spelling in which a new name is stored: Unicode's NFC. Systems differ in
// whether they send "é" as one character or as "e" and an accent, and nobody can see which.
func Normal(name string) string { return norm.NFC.String(name) }

// Same reports whether two names are spellings of one name.
func Same(a, b string) bool { return a == b || Normal(a) == Normal(b) }

// Find returns the spelling that a typed name has among stored ones. Earlier releases may have
// stored two spellings side by side, so an exact match comes first.
func Find(typed string, stored iter.Seq[string]) (name string, found bool) {
	for candidate := range stored {
		if candidate == typed {
			return typed, true
		}
		if Same(candidate, typed) && (!found || candidate < name) {
			name, found = candidate, true
		}
	}
	return name, found
}

// InFolder returns the part of a path that follows a folder and its slash, if it lies in that folder.
func InFolder(path, folder string) (rest string, ok bool) {
	return strings.CutPrefix(Normal(path), Normal(strings.TrimSuffix(folder, "/"))+"/")
}

// plainLetters spells out the lower-case letters that Unicode does not take apart into a letter and an accent.
var plainLetters = strings.NewReplacer(
	"ß", "ss", "æ", "ae", "œ", "oe", "ø", "o", "ł", "l", "đ", "d", "ħ", "h", "ı", "i", "ς", "σ")

// Fold returns text without its case and accents, for searching.
func Fold(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	return plainLetters.Replace(strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Mn, r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(text)))
}
