package importer

import (
	"html"
	"regexp"
	"strings"
	"sync"
	"unicode/utf8"
)

var entity = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`&(?:[A-Za-z][A-Za-z0-9]{1,30}|#[0-9]{1,7}|#[xX][0-9A-Fa-f]{1,6});`)
})

// decodeEntities decodes whole HTML entities, once. The library alone would also turn the
// "&copy" of "?a=1&copy=2" into a sign, as browsers do.
func decodeEntities(text string) string {
	if !strings.Contains(text, "&") {
		return text
	}
	return entity().ReplaceAllStringFunc(text, func(found string) string {
		const longest = 2 // characters that one entity stands for
		if decoded := html.UnescapeString(found); utf8.RuneCountInString(decoded) <= longest {
			return decoded
		}
		return found
	})
}

// hasBareAmpersand reports whether text holds an "&" that starts no entity, which proves
// that it was not written as HTML.
func hasBareAmpersand(text string) bool {
	return strings.Contains(text, "&") && strings.Contains(entity().ReplaceAllString(text, ""), "&")
}

// undoEntities repairs a row of a product that sometimes exports through a web page. The
// file does not say whether it did, so each such value gets a warning and keeps both forms.
func (row *row) undoEntities(it *item) {
	for i, cell := range row.cells {
		decoded := decodeEntities(cell)
		if decoded == cell {
			continue
		}
		name := strings.ToLower(row.name(i))
		if row.bareAmpersand() {
			it.doubt("%q holds what may be an HTML entity; the file does not use them throughout, so it is kept as it is", name)
			continue
		}
		row.cells[i] = decoded
		it.doubt("%q held HTML entities, which are decoded; what the file had is in %q", name, it.custom(name+" as exported", cell))
	}
}
